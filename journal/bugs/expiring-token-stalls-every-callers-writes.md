# expiring-token-stalls-every-callers-writes: one token's expiry held up a bucket's writes for 9 s

**Found by** an independent tester of guards and services.

**Showed.** A token expired while its calls were in flight. Other tokens' calls waited, and mostly got 503.

**Cause.** The ledger refused the whole group. The box tested only for revocation, so it blamed no member, and sent the same group again.

**Fix.** The box tests expiry too. If the ledger still refuses a group for a token, the box asks it about each, and ends those members. A first try formed groups of one token each, which made a group of every call when tokens alternate.

**Test.** `TestATokenThatOnlyTheLedgerKnowsToHaveEndedHoldsUpNoOtherCaller` in `internal/service/transact`.

**Cost.** One more round trip for that group.
