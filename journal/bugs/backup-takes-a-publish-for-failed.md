# backup-takes-a-publish-for-failed: a publish that was under way at a backup of the voters was judged never to have committed

**Found by** an independent check of the fix for [recovery-deletes-saved](recovery-deletes-saved.md).

**Showed.** An independent check backed the voters up between a publish's ticket and its commit, put them back, and recovered. The ledger then told holders to delete the acknowledged version.

**Cause.** The restored history has the ticket's place, and sees the ticket end with no commit. Only a recovery within the ticket's life cast doubt on that, and a restore looks like any election.

**Fix.** Histories part only where a tenure ends, and a box goes from one to the other at a recovery. So if there has been a recovery since, a ticket is dead only if it ended within its own tenure. Otherwise the file is set aside.

**Test.** `TestAPublishThatWasUnderWayAtABackupIsNotTakenToHaveFailed` in `internal/ledger`, which fails without the fix.

**Cost.** A tenure's row has the tick at which it ended. A few more files may be set aside after a recovery. A holder that has lost its own ledger too, and follows the restored voters with no recovery, still can't tell.
