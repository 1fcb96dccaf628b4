# rot-on-full-disks-is-never-joined: a salvage needed room for a second file

**Found by** an independent tester of sick disks.

**Showed.** On disks 75% full, a version with another bad byte in each copy was never mended.

**Cause.** It was always staged.

**Fix.** With no room, only the bad chunks are overwritten, with verified bytes.

**Test.** `TestCopiesWithDifferentBadPlacesAreJoinedOnRoomyDisksAndFullOnes`, in `internal/custody/repair`.

**Cost.** None.
