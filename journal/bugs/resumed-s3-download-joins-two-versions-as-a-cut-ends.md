# resumed-s3-download-joins-two-versions-as-a-cut-ends: `wget -c` joined two versions at a heal

**Found by** an independent tester of [the mend for ranges](../s3-ranges-in-a-cut.md).

**Showed.** A plain `GET` got the old version in a cut, and was resumed with the new one after it.

**Cause.** Only a stale `HEAD` or range was remembered as a download's start.

**Fix.** So is a stale `GET`, and none lapses until the client begins again.

**Test.** `TestADownloadThatBeganWithAStandInGetsNoBareRangeOfTheNewestAfterTheHeal`.

**Cost.** A resume at another box, or after a restart, can still join them.
