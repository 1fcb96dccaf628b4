# crowd-at-a-cut-is-refused-old-versions-and-held-reads: the first pools refused a crowd at the start of a cut

**Found by** an independent tester of load, before the pools were released.

**Showed.** Of 3,000 reads that asked to wait, 952 got 503 in 0.5 s. So did reads whose older version was on the box, or whose file a site-mate had.

**Cause.** Only 2,048 different starts could be awaited, and each read kept its place until it had found its holders silent. A box promises to hold 4,096.

**Fix.** There are 4,096 places, for any starts.

**Test.** `TestOnlySoManyMissesReachTheFetcherAndTheirPlacesComeBack`.

**Cost.** A larger crowd, of over about 1,400 misses a second, still fills them.
