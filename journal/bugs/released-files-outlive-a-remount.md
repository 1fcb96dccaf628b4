# released-files-outlive-a-remount: a file that was released while its volume was away stayed on it

**Found by** an independent tester of the core.

**Showed.** 25 versions were released while a box's data directory was away. When that was back their files were there, unknown to the box and its budget, until a restart.

**Cause.** A deletion went by the path, found nothing there, and took that for success.

**Fix.** While the path leads elsewhere, a deletion goes to the volume itself, which the box holds open. That is so for staged files and demand copies too.

**Test.** `TestAFileThatIsDeletedWhileItsVolumeIsAwayIsGoneWhenThatIsBack` in `internal/custody/store`, which fails without the fix. The case passes.

**Cost.** One more `stat` for each deletion.

**Attack.** An independent tester moved a box's data directory away and back several times a second while 200 versions were released. None of their files was
left, and the 20 others were all there. The test fails without the fix.
