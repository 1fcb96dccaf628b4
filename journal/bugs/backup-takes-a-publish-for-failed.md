# backup-takes-a-publish-for-failed: a publish that was under way at a backup of the voters was judged never to have committed

**Found by** an independent check of the fix for [recovery-deletes-saved](recovery-deletes-saved.md).

**Showed.** An independent check backed the voters up between a publish's ticket and its commit, put them back, and recovered. The ledger then told holders to delete the acknowledged version.
With no recovery it did the same to a holder that had lost its ledger, had an old disk, or caught up with the restored voters by a snapshot.

**Cause.** The restored history has the ticket's place, and sees the ticket end with no commit. A restore looks like any election, and a box kept no memory of the history that it had left.

**Fix.** Histories part only where a tenure ends. So a ticket that outlasted its tenure is dead only if the box has no sign of another history since.
A recovery is one. The other is its *trail*: it keeps the furthest place that it has had, among its credentials, and moves that on only
once its catalogue has got that far. If the catalogue passes the place by another way, the file is set aside. Until then it waits.

With no sign at all, the file is no longer deleted when its ticket ends. It goes to `in-doubt/`, with a warning and a gauge, for 30 days of the ledger's ticks. It has only room that the
floor doesn't need, and has that before demand copies. A sign that comes in that time sets it aside for good. This holds after any election, since a leader that never stopped can be elected by restored voters.
It does not replace [the signs of a restore](restore-deletes-a-publish-under-way.md). Nearly all such files are failed uploads, so they must end and make way, and one that is set aside does neither.

**Open.** The file still goes after those 30 days, or when the floor needs its room, if the backups were images of whole disks, no box heard of the lost history, and the operator gave no sign.
Every disk is then as a power cut would have left it, with an upload that failed. So whatever keeps the one file for good keeps every such failed upload for good, and in the end refuses a publish for their sake.
That was tried, and in 12 of the simulation's first 24 seeds it left failed uploads on disks, which the simulation forbids.
To keep only those of a [cold start](recovery-resumes-a-lifted-retention.md) for good would not do either, since a power cut is one. Nor would having holders commit what they have sealed: an ordinary box could then publish.
Only evidence from outside the images can tell the two apart, and that is the operator's sign. A publish that began a moment after the backup is on none of them.

**Test.** In `internal/ledger`, `TestAPublishThatWasUnderWayAtABackupIsNotTakenToHaveFailed`,
`TestAHolderThatGoesOverToRestoredVotersKeepsAPublishThatWasUnderWayAtTheBackup`, `TestAHolderWaitsUntilRestoredVotersHaveGotAsFarAsItHad` and
`TestAHolderThatNeverHeardOfTheOtherHistoryKeepsAPublishThatWasUnderWayAtTheBackup` fail without the fix. So does `TestAnUploadThatWasUnderWayWhenEveryDiskWasImagedIsKeptInDoubt` in `internal/box`.
`doubt_test.go` in `internal/custody/store` has the room. `absence.pml` no longer assumes a recovery. The simulation shortens the doubt to 20 s, and still demands clean disks.
`TestAPublishThatARestoreLostWithNoSignIsKeptForGood` is expected to fail.

**Cost.** A tenure's row has the tick at which it ended. A few more files may be set aside after a recovery. `progress` is 28 bytes longer,
and is written twice for each batch of entries. An earlier build takes the longer file for a damaged one, and goes without it for one start.
A file in doubt takes room from demand copies. A version that was published within a ticket's life of an election, and whose holder misses its release, is kept in doubt too. An earlier build leaves `in-doubt/` alone, and doesn't count it.

**Attack.** An independent tester copied three voters under 32 writers, put them back, and took the ledger from four holders. In three minutes none of 543
acknowledged files was deleted everywhere, and 209 were set aside.

**Attack.** An independent tester copied an ext4 image that held three voters, under 24 writers, and put it back, seven times. Every acknowledged version that the restored ledger lacked, and the image had a floor file of, was kept, and a late sign set those files aside. But [a volume that was away for 8 s](remount-drops-files-in-doubt.md) had them deleted or forgotten.
