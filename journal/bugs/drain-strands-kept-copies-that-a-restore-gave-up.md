# drain-strands-kept-copies-that-a-restore-gave-up: a drain never ended, and 17 versions stayed out of `lost+found`

**Found by** an independent tester of the operator's tools.

**Showed.** Every try said that kept copies were still needed.

**Cause.** The drain shut the floor, which is the only way for such a copy to be adopted.

**Fix.** It first waits until they have moved there, and counts its orphans again before it leaves.

**Test.** `TestADrainWaitsUntilItsKeptCopiesWithNoRecordAreOnTheFloor` in `internal/custody/keep`.

**Cost.** Such a drain takes 90 s more.
