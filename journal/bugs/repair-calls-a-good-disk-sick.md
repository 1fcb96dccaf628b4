# repair-calls-a-good-disk-sick: sound copies were called corrupt, and their disk sick

**Found by** an independent check.

**Cause.** A kept file that the shelf was renaming or removing gave its reader "no such file", which passed for rot, or for a fault of the disk.

**Fix.** The shelf marks a copy while it moves, and a read that overlaps a move condemns nothing.

**Test.** `TestASoundCopyThatIsReadWhileTheShelfMovesItIsNotCalledCorrupt` and `TestACopyThatIsRemovedAsTheFloorTakesItInDoesNotMakeTheDiskSick`.

**Cost.** None.
