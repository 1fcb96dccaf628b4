# given-up-deploy-loses-a-reused-file: a file that a given-up deploy had used again was deleted, and not set aside

**Found by** an independent check.

**Showed.** With two versions kept, A, B and A were deployed, and a recovery gave the last up. The next deploy had retention release A, and its file was deleted.

**Cause.** The given-up deploy's reference was not counted, and only a file that had never been claimed was [kept after a recovery](given-up-deploy-loses-its-files.md).

**Fix.** A deployed file from before a forced recovery is set aside if its last reference goes within a day of that.
After the day it goes like any version that is released: nothing shows which files a given-up deploy had, and otherwise every old file would be set aside for ever.
A restore from a backup lost the file in the same way. So for a day after any [cold start](recovery-resumes-a-lifted-retention.md) such a file is kept in doubt, and a sign of the restore sets it aside, [if that start gave it](chown-after-a-power-cut-fills-the-disks.md).

**Test.** `TestHoldersAreToldToKeepAFileThatAGivenUpDeployMayHaveUsedAgain` in `internal/ledger/catalog` and `TestAFileThatADeployUsedAgainOutlastsARestoreThatGivesTheDeployUp` in `internal/ledger`, which fail without the fix.

**Cost.** Every such file is kept, even one that is released by hand or after a mere power cut, and has a small row for good. A box on an earlier build still deletes its copy.

**Attack.** An independent check reran the case, and saw the test fail with the fix undone. On real boxes of mixed builds, a deployed file that was released after a recovery was set aside with its name by the new ones, and all served the live release. The end of the day was not tried on real boxes.
A later check saw the restore's test fail with that part undone. One rolling restart with no pauses counted as a cold start, and six restarts of the leader alone did not.
**The part for cold starts caused chown-after-a-power-cut-fills-the-disks:** after a power cut, a deploy and a `chown` of one box's credentials, every box set the old release aside, and deploys were refused for want of room, in two runs of two. The build before refused none.

**Since then,** [deleting only on proof](../delete-only-on-proof.md) has replaced `set-aside/`, `in-doubt/` and the signs of a restore, and their tests.
