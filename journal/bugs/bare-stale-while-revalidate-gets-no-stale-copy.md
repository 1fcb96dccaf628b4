# bare-stale-while-revalidate-gets-no-stale-copy: a directive with no time allowed nothing

**Found by** an independent tester of the fixes.

**Showed.** `s-maxage=1, stale-while-revalidate` gave 502 in an outage.

**Cause.** The fix for k23-stale-if-error-has-no-end read no time as zero.

**Fix.** It sets no limit.

**Test.** `TestLeaveToServeStaleWithNoTimeHasNoEnd` in `internal/read/origin`.

**Cost.** None.
