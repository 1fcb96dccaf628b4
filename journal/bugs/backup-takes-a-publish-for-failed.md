# backup-takes-a-publish-for-failed: a publish that was under way at a backup of the voters was judged never to have committed

**Found by** an independent check of the fix for [recovery-deletes-saved](recovery-deletes-saved.md).

**Showed.** An independent check backed the voters up between a publish's ticket and its commit, put them back, and recovered. The ledger then told holders to delete the acknowledged version.
With no recovery it did the same to a holder that had lost its ledger, had an old disk, or caught up with the restored voters by a snapshot.

**Cause.** The restored history has the ticket's place, and sees the ticket end with no commit. A restore looks like any election, and a box kept no memory of the history that it had left.

**Fix.** Histories part only where a tenure ends. So a ticket that outlasted its tenure is dead only if the box has no sign of another history since.
A recovery is one. The other is its *trail*: it keeps the furthest place that it has had, among its credentials, and moves that on only
once its catalogue has got that far. If the catalogue passes the place by another way, the file is set aside. Until then it waits.

**Open.** [A later fix](restore-deletes-a-publish-under-way.md) leaves this only for backups that are images of whole disks.
A holder that never heard of the lost history, or was put back with its credentials too, deletes the file if the restored voters
meet no box that did. Every disk in reach is then as a power cut would have left it, with an upload that failed. So no rule can keep the one
file and free the other. Keeping both was tried: a file was set aside whenever the voters had started again from their disks within its ticket's life.
That mended this case, and in 12 of the simulation's first 24 seeds it left failed uploads on disks for good, which the simulation forbids. It was taken out.

**Test.** In `internal/ledger`, `TestAPublishThatWasUnderWayAtABackupIsNotTakenToHaveFailed`,
`TestAHolderThatGoesOverToRestoredVotersKeepsAPublishThatWasUnderWayAtTheBackup` and `TestAHolderWaitsUntilRestoredVotersHaveGotAsFarAsItHad` fail without the fix.
`TestAHolderThatNeverHeardOfTheOtherHistoryKeepsAPublishThatWasUnderWayAtTheBackup` is expected to fail.

**Cost.** A tenure's row has the tick at which it ended. A few more files may be set aside after a recovery. `progress` is 28 bytes longer,
and is written twice for each batch of entries. An earlier build takes the longer file for a damaged one, and goes without it for one start.

**Attack.** An independent tester copied three voters under 32 writers, put them back, and took the ledger from four holders. In three minutes none of 543
acknowledged files was deleted everywhere, and 209 were set aside.
