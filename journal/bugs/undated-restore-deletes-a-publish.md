# undated-restore-deletes-a-publish: a restore that skipped unchanged files and kept no dates went unnoticed

**Found by** an independent tester of the fix for [restore-deletes-a-publish-under-way](restore-deletes-a-publish-under-way.md).

**Showed.** Every box was put back as `rsync -rc` would. A publish that had been under way at the backup was deleted from all three disks.

**Cause.** The key was not written again, and `progress` had a fresh date, so neither sign showed.

**Fix.** `progress` says in its content when the box wrote it. A copy is newer than that, whatever date it is given.

**Test.** `TestARestoreThatKeepsNoDatesAndSkipsTheKeyIsNoticed` in `internal/transport/identity`, which fails without the fix.

**Cost.** 12 more bytes in `progress`. A power cut may look like a restore, and a failed upload is then set aside. A backup that an earlier build made has only its dates to go by.

**Attack.** An independent tester put six boxes back in two ways that keep no dates, one of which skips unchanged files. Both times the publish stayed on three
disks. The test fails without the fix.

**Since then,** [deleting only on proof](../delete-only-on-proof.md) has replaced `set-aside/`, `in-doubt/` and the signs of a restore, and their tests.
