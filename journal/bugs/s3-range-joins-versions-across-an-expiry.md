# s3-range-joins-versions-across-an-expiry: a download joined a version to one that had expired

**Found by** an independent check of the fixes.

**Showed.** A name expired and was published again between two bare ranges.

**Cause.** A forgotten name that comes back has no predecessor.

**Fix.** In a bucket that has forgotten any name, every name counts as having had others.

**Test.** `TestABareLaterRangeIsRefusedIfItsNameMayHaveBeenForgotten` in `internal/frontend/s3`.

**Cost.** A tool that sends no `If-Match` can download nothing in parts from such a bucket. [That was then mended](s3-range-is-refused-once-another-name-expires.md).
