# cookie-burst-locks-out: a burst of answers can leave a client more cookies than a request may carry

**Found by** an independent check of the fix for [browser-mixes-releases](browser-mixes-releases.md).

**Showed.** A client has 1,000 requests in flight, each for a new name. Its cookies then come to over 32 KiB.

**Cause.** Each answer with news sets a cookie of its own, and only a later request lets a box fold them.

**Open.** No fix has been tried yet.

**Test.** `TestKnownIssueABurstOfAnswersLeavesCookiesThatFitInARequest` in `internal/auth/session`, which is expected to fail.
