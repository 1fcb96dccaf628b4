# keepers-copies-with-different-bad-bytes-are-not-joined: kept copies were not salvaged

**Found by** an independent tester of sick disks.

**Showed.** A version whose floor was lost, and whose kept copies each had one bad byte, got 503 for good.

**Cause.** Salvage asked only holders, and kept copies have no saved chunk hashes.

**Fix.** It asks keepers too. With no hashes, it tries up to 4,096 choices among the chunks that differ against the version's root.

**Test.** `TestTwoKeptCopiesWithDifferentBadChunksRebuildALostFloor`, in `internal/custody/keep`.

**Cost.** A version that is past saving has its copies read again every 15 s.
