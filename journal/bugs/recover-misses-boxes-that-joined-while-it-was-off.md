# recover-misses-boxes-that-joined-while-it-was-off: a recovery gave up what running boxes had

**Found by** an independent tester of the operator's tools.

**Showed.** It ended in 0.1 s. 20 of 20 acknowledged publishes were then 404, and a deleted file was served unmarked.

**Cause.** It waited for dials only if its roster was a backup's, though a disk's can be as old.

**Fix.** If most voters have shown no ledger, they may have gone on with boxes that the history doesn't name. The recovery then waits for dials, and its epoch is in doubt.

**Test.** `TestARecoveryKeepsWhatOnlyBoxesThatJoinedWhileItsOwnWasOffHave` in `internal/box`.

**Cost.** Most recoveries take 8 s, and mark earlier versions stale until `confirm-recovery`.
