# held-files-refuse-a-publish-that-fits: an upload that needs the room of held files gets 507

**Found by** an independent tester.

**Showed.** Three trusted boxes of 100 MB had 1 MB live and 39 MB held. A `PUT` of 70 MB was told each time to release old versions.

**Cause.** Held files [make way only for a recorded version](refused-s3-upload-deletes-held-files.md), and a version is recorded only once its bytes are on the disks.

**Open.** Both don't fit within `--disk-mb`, and deleting first lost held files to uploads that then failed. So the files stay. The 507 names them, their boxes and the way out.

**Test.** `TestAPublishThatNeedsTheRoomOfTrashFilesIsSaved` in `internal/custody/keep` is expected to fail. `TestARefusalNamesTrashFilesOnlyIfTheyAreInTheWay` checks the message.

**Cost.** One optional field in a full holder's receipt.
