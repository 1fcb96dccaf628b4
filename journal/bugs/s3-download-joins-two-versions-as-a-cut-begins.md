# s3-download-joins-two-versions-as-a-cut-begins: a download had ranges of two versions

**Found by** an independent check of the promises.

**Showed.** With nothing published, the first range was of the newest version, and one after the cut of the older.

**Cause.** A later range with no pin and no signature got whichever version stood in.

**Fix.** Such a range gets no stand-in. If a download began with a stale answer, that box refuses it other bytes. Known download tools get the signed ones' 412 with no key too. [The options](../s3-ranges-in-a-cut.md).

**Test.** `TestInACutOnlyABareLaterRangeGetsNoOlderVersion`, `TestADownloadThatBeganWithAStandInGetsNoBareRangeOfTheNewestAfterTheHeal`, `TestADownloadToolWithNoKeyGetsNoBareLaterRangeOfAnOverwrittenName`.

**Cost.** In a cut, a tool or a player that pins nothing gets only the start of an old version by S3. The HTTP port still serves all of it.
