# power-cut-takes-back-a-served-version: a box went back to an older version

**Found by** an independent tester of disk faults.

**Showed.** 8 of 24 names went back, marked stale, after a power cut behind a cut.

**Cause.** Demand copies were never synced, so the last 30 s of them were lost. The last second's were not even written, so a kill or a clean stop lost those too.

**Fix.** Each is synced in the background. An answer whose version has a predecessor holds back its last bytes until that is done. A box that stops writes what is left.
A disk that takes over 500 ms is not waited for, since a slow disk must not hold up reads. And a box serves what it has no room to keep, so in a cut it can go back with no power cut at all.

**Test.** `TestADemandCopyOutlastsAPowerCutAsSoonAsItIsSaved` and `TestABoxThatStopsWritesItsLastDemandCopies` in `internal/read/cache`, and `TestABoxThatIsKilledAsSoonAsItHasServedANewVersionStillHasIt` in `internal/read/delivery`.

**Cost.** The first read at a box of each later version, or of each new range of one, waits for a write and two syncs. Other reads of such versions take one more look-up.
