# repair-deletes-the-keepers-last-copies: keepers evicted last copies like a cache

**Found by** an independent tester of custody.

**Showed.** With the ordinary boxes lost, the trusted ones deleted the last copies of 20 of 180 versions.

**Cause.** As the floor grew, kept copies were deleted in map order, with no question asked. A rebuild also needed room for a second file.

**Fix.** A kept copy is deleted only after its box has stepped back, and the floor and another keeper have read theirs again. Files pass between `floor/` and `kept/` by a rename. A rebuild that fails is tried again.

**Test.** `TestTrustedHoldersWithNoRoomLeftStillRebuildEveryFloorThatOrdinaryBoxesLose` and `TestTheLastTrustedCopyMakesWayOnlyIfItsBucketAllowsThat` and `TestAFloorCopyThatLeavesAFullTrustedBoxIsKeptAllTheSame`, in `internal/custody/keep`.

**Cost.** Each eviction has four other boxes read their copies. Last trusted copies may stay in the room for demand.
