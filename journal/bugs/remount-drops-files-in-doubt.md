# remount-drops-files-in-doubt: while its volume was away, a box deleted or forgot the files that it kept in doubt

**Found by** an independent tester of the fix for [backup-takes-a-publish-for-failed](backup-takes-a-publish-for-failed.md). That and [another fix](released-files-outlive-a-remount.md) caused it together.

**Showed.** Voters were put back from an image, and acknowledged versions went to `in-doubt/`. A small file system then stood in a box's data directory's place for 8 s. The box deleted them all from its real volume.

**Cause.** It measured the room by the path, found none, and had those files make way. Where the stand-in had room, it listed the folder by the path, and took the files to have been removed.

**Fix.** A listing, the room, or a failed rename is believed only if the path leads to the volume afterwards. The budget stays as it was meanwhile.

**Test.** `TestAFolderThatStandsInForTheVolumeIsNotBelieved` in `internal/custody/store`, which fails without the fix. The case passes, in both ways.

**Cost.** One more `stat` for each of those.

**Attack.** An independent tester swapped a real box's data directory for a tiny file system and back 765 times in 40 s, and left it away for 45 s while a sign of
another history came. All six files in doubt were kept, and then set aside.

**Since then,** [deleting only on proof](../delete-only-on-proof.md) has replaced `set-aside/`, `in-doubt/` and the signs of a restore, and their tests.
