# cookie-burst-locks-out: a burst of answers can leave a client more cookies than a request may carry

**Found by** an independent check of the fix for [browser-mixes-releases](browser-mixes-releases.md).

**Showed.** In a test, a client with no limit on its cookies had 1,000 requests in flight, each for a new name. Its cookies then came to 44,758 bytes, and a request's headers may have 32 KiB.
It would be refused until it forgot them. A browser [drops some](browser-drops-cookies.md) long before, but may be [shut out by a proxy](browser-is-locked-out-behind-nginx.md).

**Cause.** Each answer with news sets a cookie of its own, and only a later request lets a box fold them.

**A limit.** The answers of a burst know nothing of each other. If they had fewer names for their cookies than there are answers, one would erase another's news. So no server can bound a jar that has no limit.
[Smaller cookies](../bounded-cookie.md) moved it from about 540 new names in flight to about 850. It is a line in the reference.

**Test.** `TestAfterABurstAJarSettlesAndIsSentNothingMore` in `internal/auth/session`, with 800.
