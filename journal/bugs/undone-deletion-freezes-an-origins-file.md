# undone-deletion-freezes-an-origins-file: an undo served an origin's file for good

**Found by** an independent tester of clients.

**Showed.** Deleting a fetched file by S3, and then that marker, served the file past its lifetime, a purge and the origin's 451.

**Cause.** Whether to repeat a record went by the marker that covered it, and not by the record.

**Fix.** Nothing is repeated that the bucket's origin gave. The takedown stays, and a purge ends it.

**Test.** `TestUndoingTheDeletionOfAFetchedFileLeavesItTakenDown`.

**Cost.** None.
