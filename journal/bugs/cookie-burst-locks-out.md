# cookie-burst-locks-out: a burst of answers can leave a client more cookies than a request may carry

**Found by** an independent check of the fix for [browser-mixes-releases](browser-mixes-releases.md).

**Showed.** In a test, a client with no limit on its cookies had 1,000 requests in flight, each for a new name. Its cookies then came to 44,758 bytes, and a request's headers may have 32 KiB.
It would be refused until it forgot them. A browser [drops some](browser-drops-cookies.md) long before, but may be [shut out by a proxy](browser-is-locked-out-behind-nginx.md).

**Cause.** Each answer with news sets a cookie of its own, and only a later request lets a box fold them.

**Open.** The answers of a burst know nothing of each other, and may come from different boxes. If they had fewer names for their cookies than there are answers, two would share one, and the
later would erase the other's news: the wrong answer of browser-mixes-releases, in place of a refusal. So the cookies can't be bounded. A box could read the first 32 KiB of such a request, and fold
those in its refusal, so that a few tries would free the client. That needs both HTTP servers to pass on headers that they now reject unread, and was not built.

Since each cookie [names its ledger](new-epoch-hides-a-lost-version.md), it is about 16 bytes longer, so some 540 answers would do it, where 730 did. The refusal that makes room now exists,
[for curl](parallel-curl-goes-backwards.md), which cuts its own header short. For any other client the servers would have to.

**Test.** `TestKnownIssueABurstOfAnswersLeavesCookiesThatFitInARequest` in `internal/auth/session`, which is expected to fail.

**Cost.** None.
