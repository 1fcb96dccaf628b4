# s3-head-by-another-library-splices: a download was spliced if its `HEAD` and its parts came from different libraries

**Found by** an independent check of the fix for [s3-finished-download-holds-back-the-next](s3-finished-download-holds-back-the-next.md), which caused it.

**Showed.** A script asked for the size with boto3 and for two parts with urllib. An earlier try had fetched only the last part. After a publish between the two, it got that part of the new version, in 3 runs of 3.
So did boto3 alone, if a worker had read that part with `If-Match` during another program's download.

**Cause.** A `HEAD` from a program that had asked for no part was taken for a monitor's. So the earlier try's part and the new first part made a finished download, and the guard ended.

**Fix.** That half of the other fix is undone. After any `HEAD` of the version, the later parts must cover the file.

**Test.** `TestNorDoTheyIfTheHeadCameFromAnotherLibrary` in `internal/frontend/s3/splice`, which fails without the fix. On real boxes the last part was refused in both ways, in 3 runs of 3.
The test of a monitor's `HEAD` is now the older bug's, and is expected to fail.

**Cost.** A monitor's `HEAD` during a download again holds back the next for a minute, since the box is sent the same in both. A refusal is the lesser harm.

**Attack.** An independent check saw the test fail without the fix, and the last part refused on real boxes in all 15 runs of the case and its controls. By reading, the monitor's test was right, and is weaker now: it skips while the bug shows, and would then check only the first part of three. The refusal that it shows is in the README's known issues.
