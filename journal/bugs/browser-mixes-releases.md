# browser-mixes-releases: a browser went backwards, and mixed two releases

**Found by** the independent reviews of `903b918`.

**Showed.** Chromium fetched three things at once, and then moved to a cut-off box. In 10 rounds of 10 it got a file of an earlier release,
and an older score than it had seen.

**Cause.** There was one cookie. Each answer set it to what its own request had carried, plus its own news, so the last answer to come
erased the others' news.

**Fix.** An answer also puts its news in a small cookie that is named by the hash of its value, so nothing can overwrite it with less.
Sixteen of those are ended only by an answer that sets their union. A box goes by the highest position in any cookie. The one cookie stays,
for older boxes and for jars that keep only one, and a jar that never ends a cookie is given no more. A full cookie under a new name for
each answer was rejected: 40 answers at once would pass the limit on a request's headers, and lock the browser out.

**Test.** `TestAnswersInFlightTogetherDoNotEraseEachOthersCookies` in `internal/frontend/web`, which fails without the fix, and
`jar_test.go` in `internal/auth/session`. So does `TestBrowsersWithManyRequestsInFlightRoamIntoACutOffSite` in `lab/faults`. The case prints "Chromium never went backwards".

**Cost.** A client that has seen hundreds of names sends 1.9 to 2.5 KB of cookies, where it sent 0.9. With 6 requests always in flight, each
for a new version, that peaked at 4 KB, and with 100 at 15 KB. An answer with news sets two or three cookies, in place of one.
A service's result has one more field. A browser keeps some 150 cookies for a
host, so a larger burst of new names may still be forgotten; a release's names count as one.

**Attack.** An independent check found that [a simple jar grew without bound](ended-cookies-pile-up.md), and that [a burst can lock a client out](cookie-burst-locks-out.md).
