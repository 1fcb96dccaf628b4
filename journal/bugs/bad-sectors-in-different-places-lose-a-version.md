# bad-sectors-in-different-places-lose-a-version: only rotten copies were joined

**Found by** an independent tester of sick disks.

**Showed.** A version with one bad sector in each copy was called lost.

**Cause.** A copy that gave EIO started no salvage.

**Fix.** Any damaged copy does.

**Test.** `TestCopiesWithDifferentBadPlacesAreJoinedOnRoomyDisksAndFullOnes`, in `internal/custody/repair`.

**Cost.** None.
