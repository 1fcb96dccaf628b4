# short-link-ends-a-long-links-cookie: a short link replaces a long one's cookie

**Found by** an independent tester.

**Showed.** A player with a link of 3 hours got 401 once another tab's link to the same folder had expired.

**Cause.** The cookie is named by its prefix alone, and a jar replaces one of the same name and path.

**Open.** No fix has been tried.

**Test.** `TestKnownIssueAShortLinkLeavesALongLinksCookieAlone` in `internal/auth/private` is expected to fail.
