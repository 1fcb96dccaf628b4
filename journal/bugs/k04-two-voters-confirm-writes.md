# k04-two-voters-confirm-writes: two voters went on acknowledging publishes

**Found by** the project's own list of assumptions, and shown by an independent tester of the promises.

**Showed.** With one trusted box dead, two revocations left two voters, which took publishes.

**Cause.** Only a ledger that was forming refused writes.

**Fix.** Under three voters, no version is made or released. Two still take orders and repairs, since a theft may have led to the revocation.

**Test.** `TestTwoVotersTakeOrdersButNoPublishUntilThereIsAThird` in `internal/ledger`.

**Cost.** Revoking one of three trusted boxes stops publishing until another joins.
