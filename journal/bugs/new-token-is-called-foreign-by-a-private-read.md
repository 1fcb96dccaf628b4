# new-token-is-called-foreign-by-a-private-read: a good token got 401

**Found by** an independent tester of the ledger.

**Showed.** One read in four, just after the token's making, and every one in a cut.

**Cause.** The gate judged the token by the box's own catalogue.

**Fix.** It first asks the leader about a token that it hasn't heard of, or gives 503. So do a service's call, its standard error and the console.

**Test.** `TestAPrivateReadCallsNoTokenForeignUntilTheLeaderHasSaidSo`.

**Cost.** A round trip to the leader, for an unknown token of the right form.
