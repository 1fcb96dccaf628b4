# site-mates-prefetches-fill-the-link: what several boxes want soon leaves no room for starts

**Found by** [an independent check of changed tests](../audits/late-boxes-limits-and-changed-tests.md).

**Showed.** Four boxes that prefetch what is wanted soon used 99% of their uplink just after starts, where a test had allowed 60%. With 20 chunks each, the median queue was 36 to 110 ms. No rider's wait was measured.

**Cause.** Since `87d83db8`, each box keeps to half of the link by itself. Only guesses divide that among the site's boxes.

**Fix.** A box tells its site-mates of [a whole turn](../cheaper-misses.md#site-mates-take-turns), and whether it is only wanted soon. They count that toward their own half. Each still waits 100 ms at most.

**Test.** `TestSiteMatesPrefetchesTogetherLeaveHalfOfTheLinkOnlyWhileStartsAreLikely` is the earlier test.
