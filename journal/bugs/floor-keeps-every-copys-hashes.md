# floor-keeps-every-copys-hashes: a box kept the chunk hashes of its whole floor in memory

**Found by** an independent tester of large data.

**Showed.** Only by reading: about 512 MB for each TB that had been written, read or scrubbed since the start.

**Cause.** `Floor.hashed` dropped an entry only with its copy.

**Fix.** It keeps two generations of 8 MB. The rest are read from their sidecars again.

**Test.** `TestTheHashesThatAreKeptInMemoryAreBoundedAndIncludeThoseInUse` in `internal/custody/store`.

**Cost.** One more read of the disk for a copy that has not been read lately. One whose sidecar lacks its hashes is read whole again, until a scrub has saved them.
