# release-deletes-the-good-twin: of an upload's several floor files, only one was held

**Found by** an independent check of the deletions.

**Showed.** A trusted box had two files of one upload, and the one in use was wrong. A release held that one, and deleted the good one.

**Cause.** Moving a file out of the floor removed its twins, unread.

**Fix.** A twin takes the place of a file that is moved out, and each is held in turn.

**Test.** `TestEachOfAErasedUploadsFloorFilesIsHeld`.

**Cost.** The room of the extra file, while it is held.
