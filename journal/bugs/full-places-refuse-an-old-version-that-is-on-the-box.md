# full-places-refuse-an-old-version-that-is-on-the-box: a crowd at the start of a cut costs others their old versions

**Found by** an independent tester of admission. 0.4.0 did not have it.

**Showed.** With 9,000 misses in a cut's first 2 s, 6 to 20 of 50 reads got 503, though their older version was on that box.

**Cause.** Such a read first needs a place, for the miss of the newest version. [The places](../pools.md) are all taken by reads that have yet to find the cut.

**Open.** A read that is refused has no evidence of a cut, so it may not simply turn to the older version. Places could be kept for reads that have one on the box.

**Test.** `TestKnownIssueACrowdAtTheStartOfACutLeavesOldVersionsOnTheBoxServed` is expected to fail.
