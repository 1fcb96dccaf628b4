# parallel-curl-goes-backwards: `curl -Z` with a well-used cookie file can go backwards

**Found by** an independent tester of the fix for [curl-polling-goes-backwards](curl-polling-goes-backwards.md), which caused it.

**Showed.** After 60 reads in a row, one `curl -Z -b jar -c jar` read 12 names at once. At a cut-off box it then went backwards on 11 of them.

**Cause.** curl brings back the cookies that a box has ended, so it is soon given only the one that has everything. Of the answers in flight, the last erases the others.

**Open.** The fix stays, since the bug before it took back a curl that sent one request at a time, which is commoner. Answers in flight each need a cookie of their own, and a jar that
ends none would collect those without bound. Using the same few names again has not been tried. `Tidewater-Min-Version` and the `ETag` are not affected.

**Test.** `TestKnownIssueAJarThatBringsEndedPartsBackMayHaveManyRequestsInFlight` in `internal/auth/session`, which is expected to fail.

**Cost.** None.
