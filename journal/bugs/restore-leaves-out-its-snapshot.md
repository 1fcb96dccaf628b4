# restore-leaves-out-its-snapshot: a restore succeeded, and used nothing of its snapshot

**Found by** an independent review of the ledger and custody.

**Showed.** After a restore from an earlier snapshot, a restore from the newest exited with 0, and two of its four versions did not come back. Nothing said so.

**Cause.** The first restore's epoch parts from the newer snapshot, and a later epoch is preferred. That the backup had lost was not reported.

**Fix.** The history that is chosen must have all of the snapshot. Otherwise the command stops, and says how to keep either one.

**Test.** `TestARestoreRefusesToLeaveItsSnapshotOut` in `lab/e2e/backup`.
