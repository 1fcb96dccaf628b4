# s3-finished-download-holds-back-the-next: over S3, three kinds of honest reader were refused the newest version

**Found by** an independent check of the fixes for [s3-neighbours-range-ends-the-guard](s3-neighbours-range-ends-the-guard.md) and [s3-last-part-of-another-size](s3-last-part-of-another-size.md), which caused it.

**Showed.** With no fault, 11 s after a publish:
1. A new download got 503 for every part, if the one before had finished in 24 interleaved streams.
2. So it did if someone at that address had sent a `HEAD` during the one before.
3. A file grew by blocks. A reader of the block that began on a whole mebibyte, and had once been the last, got 412, even after its own `HEAD`.

**Cause.** A download was finished only when the parts since the latest `HEAD` covered the file, and only 16 separate spans of those were kept. The third is just what a tool's last part for the earlier size looks like.

**Fix.** The parts need cover the file again only if a `HEAD` came after the first of them. That mends the first.

**Open.** The second still shows, even for a monitor's `HEAD`: to ignore another program's was tried, and [undone](s3-head-by-another-library-splices.md). So does the first if two copies of one overlap. That lasts a minute from the last part, once the new download has sent its `HEAD`. The third lasts up to a day, and its refusal now says to send `If-Match`.
In each, the box is sent just what it is by a tool that would make a wrong file of the answers: a second copy that still lacks a part, or one that planned by the earlier size.
So the fixes were not undone. The older bugs were worse, since they gave wrong bytes and no error, and these readers are told and have a way out.

**Test.** `TestADownloadInManyStreamsHoldsNothingBack` in `internal/frontend/s3/splice`, which fails without the fix. On real boxes the download after 24 streams was served.
`TestKnownIssueNorDoesOneDuringWhichAnotherProgramAskedForTheSize` and `TestKnownIssueANewReadThatLooksLikeADownloadGetsTheNewVersion` there, and `TestKnownIssueABlockThatEndsWhereAnEarlierVersionDidIsServed` in `internal/frontend/s3` are expected to fail.

**Cost.** None.

**Attack.** An independent check saw both tests fail without the fix. But on real boxes a splice at one box came back (`s3-head-by-another-library-splices`). A script asked for the size with boto3 and for the parts with urllib, and an earlier try had
fetched only the last part. After a publish it got that part of the new version, in 3 runs of 3, where the build just before refused it. So did boto3 alone, if a worker had read that part with `If-Match` during another program's download.
With one library, no earlier try, or another program's whole download between, the part was refused.

**Since then.** Mended by deleting the guard: see [S3 reads](../s3-reads.md). `TestAReadThatCannotBeSplicedIsNeverRefusedAfterAnOverwrite`.
