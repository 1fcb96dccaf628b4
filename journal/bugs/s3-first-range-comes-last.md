# s3-first-range-comes-last: an S3 tool with no `If-Match` can still join two versions

**Found by** reading the limits.

**Showed.** In a unit test, when the first range is asked for after a later one and an overwrite. So can a move to a box that is cut off.

**Cause.** That request is just what a new reader sends.

**[A limit](../refuting-the-limits.md).** No fix is possible but to refuse every reader's first range of an overwritten name, or every bare range in a cut.

**Test.** It is **open**, and `TestKnownIssueABareDownloadThatAsksForItsFirstRangeLastJoinsNoVersions` in `internal/frontend/s3` is expected to fail.

**Cost.** None.
