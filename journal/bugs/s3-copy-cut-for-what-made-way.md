# s3-copy-cut-for-what-made-way: `aws s3 sync` copied only the start of a source that had made way and grown

**Found by** an independent check of origins. It is [s3-recursive-move-truncated](s3-recursive-move-truncated.md) by another way.

**Showed.** With no fault, a sync out of a full bucket with an origin published 9 MiB of an 11 MiB file, and reported it as copied, for 5 files of 10.

**Cause.** A version with no predecessor was taken for the only one that its name had ever had. But a name that makes way, or is forgotten, begins again with no link to its past.

**Fix.** In a bucket that has forgotten any name, a source may have had any size. And a box that has just restarted takes any fetched object for one that may have had another version.

**Test.** `TestSoIsOneWhoseSourceMayHaveBeenForgottenAndHaveComeAgain` in `internal/frontend/s3`, which fails without the fix. On real boxes all ten copies are now refused.

**Cost.** In such a bucket, a copy in parts of only the start of an object must name its `versionId`.

**Attack.** Its test fails with the fix undone. An independent check read the change, and ran the case again on real boxes, where all ten copies were refused. It found nothing.
