# unreadable-floor-file-is-deleted-as-it-moves: a trusted box deleted a copy that it could not read just then

**Found by** an independent check of [the deletions](../deletions.md).

**Showed.** By reading. A wrong permission during a move cost a version one of its two trusted copies.

**Cause.** `Keeper.Retire` took "does not count" for "is worthless".

**Fix.** The file becomes a kept copy, which counts once it has hashed right.

**Test.** `TestAFloorFileThatCannotBeReadAsItMovesIsKept`.

**Cost.** None.
