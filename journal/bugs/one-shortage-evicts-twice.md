# one-shortage-evicts-twice: demand copies made way twice for the same floor copy

**Found by** repeated runs of the unit tests: `TestOnlyTheDroppedCopiesMakeWayForTheFloorWhereverTheyAreInThePack` failed once in about 115.

**Showed.** After a floor copy took half of a full disk, demand copies that had room were gone too.

**Cause.** The cache's look at its headroom came while the reservation was making way. Both worked out the same shortage, and each had copies deleted for all of it.

**Fix.** Callers take turns, and each works the shortage out when its turn has come.

**Test.** `TestTwoWhoSeeOneShortageHaveCopiesDeletedForItOnce`. The first test is unchanged. It met the shortage twice in 83 runs of 372, and failed in two of those. It now does so in none of 359.

**Cost.** A reservation that must make way waits for the whole of another's turn, where they took steps of 4 MiB in turn.
