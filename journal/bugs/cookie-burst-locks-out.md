# cookie-burst-locks-out: a burst of answers can leave a client more cookies than a request may carry

**Found by** an independent check of the fix for [browser-mixes-releases](browser-mixes-releases.md).

**Showed.** In a test, a client with no limit on its cookies had 1,000 requests in flight, each for a new name. Its cookies then came to 44,758 bytes, and a request's headers may have 32 KiB.
It would be refused until it forgot them. A browser [drops some](browser-drops-cookies.md) long before, but may be [shut out by a proxy](browser-is-locked-out-behind-nginx.md).

**Cause.** Each answer with news sets a cookie of its own, and only a later request lets a box fold them.

**A limit.** The answers of a burst know nothing of each other. If they had fewer names for their cookies than there are answers, one would erase another's news. So no server can bound a jar that has no limit.
A stock nginx shuts it out from about 200.

**Fix,** at a box. While it reads a long header it leaves out the notes beyond 140, as curl does. What is left is a full jar, which is confirmed, and so shrinks. It reads at most 256 KiB in that way, which is over 3,000 notes.

**Test.** `TestAJarThatHasOutgrownAHeaderIsTakenForAFullOneAndNotLockedOut` in `internal/httpd/server`, and `TestAfterABurstAJarSettlesAndIsSentNothingMore` in `internal/auth/session`.

**Open.** Behind a stock nginx, a jar with no limit is still locked out by about 200 new names at once. Each of those requests is the same as a lone one, and its answer
needs a cookie of its own. `TestAJarWithNoLimitStaysWithinAProxysEightKilobytesAfterAnyBurst` is expected to fail.
