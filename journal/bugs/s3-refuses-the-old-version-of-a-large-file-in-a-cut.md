# s3-refuses-the-old-version-of-a-large-file-in-a-cut: `HEAD` got 503 with the old version on the box

**Found by** an independent check of the promises.

**Showed.** In a cut, the HTTP port served the old version, and S3 refused `HEAD` and a range that named it.

**Cause.** No version stood in for a large one, or was stood in for by one, lest a download join them.

**Fix.** [Bare later ranges are guarded instead](../s3-ranges-in-a-cut.md). A download begins with the newest version of which every part is in reach.

**Test.** `TestInACutADownloadBeginsWithTheNewestVersionThatIsWholeWhateverItsSize`.

**Cost.** A `HEAD` or a first range of an overwritten large version looks up each of its parts. A late box goes by the bytes that were asked for.
