# revoked-token-aborts-an-upload-at-a-heal: a revoked token ended another's upload

**Found by** an independent tester of guards and services.

**Showed.** Its abort reached a box that was cut off, which ended the upload at the heal.

**Cause.** The box asked the ledger as itself, for ten minutes.

**Fix.** It asks once, on the token's behalf. An upload that only this box has also waits for the leader's word, and so does a part for another token's upload.

**Test.** `TestAClientsAbortIsAskedForOnceAndOnItsTokensBehalf`, `TestAnAbortThatTheLedgerHasNotPassedEndsNoUpload`.

**Cost.** An abort gets 503 in a cut.
