# held-files-refuse-a-publish-that-fits: an upload that needs the room of held files gets 507

**Found by** an independent tester.

**Showed.** Three trusted boxes of 100 MB had 1 MB live and 39 MB held. A `PUT` of 70 MB was told each time to release old versions.

**Cause.** Held files [make way only for a recorded version](refused-s3-upload-deletes-held-files.md), and a version is recorded only once its bytes are on the disks.

**A limit.** Both don't fit within `--disk-mb`, and deleting first lost held files to uploads that then failed. So the files stay, and the 507 names them and their boxes.
The way out needs no restart now: a box notices files that are taken away. `status` counts the trash in how full a disk is.

**Test.** `TestAPublishThatNeedsTheTrashsRoomIsSavedOnceThatIsEmptiedWithNoRestart` and `TestARefusalNamesTrashFilesOnlyIfTheyAreInTheWay` in `internal/custody/keep`.

**Cost.** One optional field in a full holder's receipt.
