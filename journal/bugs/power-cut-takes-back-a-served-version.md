# power-cut-takes-back-a-served-version: a box went back to an older version

**Found by** an independent tester of disk faults.

**Showed.** 8 of 24 names went back, marked stale, after a power cut behind a cut.

**Cause.** Demand copies were never synced, so the last 30 s of them were lost.

**Fix.** Each is synced in the background once it is written.

**Open.** That is about a second after it is first served, and longer if over 2,048 files wait. Closing it would take a sync before the first byte of every miss, and a box would still serve what it has no room to keep.

**Test.** `TestADemandCopyOutlastsAPowerCutMomentsAfterItWasMade`. `TestADemandCopyOutlastsAPowerCutAsSoonAsItIsServed` shows what is open.

**Cost.** One sync for each file, for which no reader waits.
