# emptying-the-trash-inflates-its-share: a box believed in more room than its file system has

**Found by** an independent tester of the rebuilt trash. No release had it.

**Showed.** After `released/` was emptied by hand, the trash grew past its share, and a publish that had fitted got 507.

**Cause.** Until the folder was counted again, deleted files were both charged and free. The trash goes by the highest limit of an hour.

**Fix.** It remembers only the lowest limit between one count of the folder and the next.

**Test.** `TestEmptyingTheTrashOnASmallFileSystemDoesNotRaiseItsShare`.

**Cost.** None.
