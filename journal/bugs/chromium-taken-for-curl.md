# chromium-taken-for-curl: a busy browser was given only one cookie, and went backwards

**Found by** an independent tester of the fix for [curl-polling-goes-backwards](curl-polling-goes-backwards.md), which caused it.

**Showed.** A page fetched 80 names twice over, and then six more at once. Chromium went backwards on five of those, in 4 loads of 10.

**Cause.** Its late answers brought back every part that a receipt named, which was taken to show a jar that ends no cookie.

**Fix.** No behaviour tells the two apart, so a receipt is given and believed only if the `User-Agent` is curl's. Every other client is treated as it was before that fix.

The receipt has since given way to [a fix that also serves `curl -Z`](parallel-curl-goes-backwards.md), which the same test holds to.

**Test.** `TestABrowserWhoseLateAnswersHaveBroughtEveryPartBackIsStillGivenParts` in `internal/auth/session`, which fails without the fix. It replaces one that
demanded only that a browser recover from the mistake, and ends with the same browsing.

**Cost.** A curl that gives another name has the earlier bug again.

**Attack.** An independent tester ran the case on real boxes over HTTP/1.1, over HTTP/2 and through services, six page loads each, and Chromium never went backwards.
Nor did curl after 300 reads, in any of the three ways. The test fails if every client is taken for curl.
