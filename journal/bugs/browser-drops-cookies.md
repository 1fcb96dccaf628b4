# browser-drops-cookies: after a burst of over 150 new names, a browser may go backwards on some

**Found by** the author of the fix for [browser-mixes-releases](browser-mixes-releases.md).

**Showed.** In a test, a client asked for 300 new names at once, and kept 150 cookies, as a browser does. It had forgotten some of the names. It has not been tried in a real browser.

**Cause.** Each answer with news sets a cookie of its own, and only a later request lets a box fold them. A browser that has too many drops the oldest.

**Open.** No fix keeps both the third promise and the fourth. The answers of a burst know nothing of each other, so of 300 some must share a cookie or lose theirs. A shared cookie is
safe in any order only if each answer's value covers the others' names, which it doesn't know. So it would have to hold back every name, at the box's present position, and a cut-off box
would refuse that client everything. A box can't tell a burst from one request, so that would be every client's lot.

A release's names count as one, so a deployed site doesn't have it. Nor does a browser that still has the object, and revalidates it.

**Test.** `TestKnownIssueABrowserThatDropsItsOldestCookiesForgetsNothing` in `internal/auth/session`, which is expected to fail.

**Cost.** None.
