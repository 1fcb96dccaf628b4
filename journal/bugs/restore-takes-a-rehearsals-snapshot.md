# restore-takes-a-rehearsals-snapshot: after one rehearsal, a real restore went back to the day of the rehearsal

**Found by** an independent tester of the operator's tools.

**Showed.** A rehearsal backed up to the real store. A later restore took that snapshot, overruled two running boxes, and exited 0. Publishes were gone, a private bucket was public, and a revoked token worked.

**Cause.** The highest position was taken for the newest snapshot, and a rehearsal's is in a later epoch. Boxes with another history were only listed.

**Fix.** A snapshot records whose history it is of. It is taken by default only if it has all that each other one has, leaving out those that a restore in its own history chose among. A recovery stops rather than give up a running box's history, and a restore its own disk's too. A ledger that is given up is set aside.

**Test.** `TestNoSnapshotIsTakenByDefaultIfAnotherHistorysIsInTheStore` in `internal/custody/backup`, and `TestARecoveryStopsRatherThanGiveUpARunningBoxsHistory` in `internal/box`.

**Cost.** A restore reads every snapshot's own file. Ending a fork by a recovery needs `--give-up` or `--epoch`.
