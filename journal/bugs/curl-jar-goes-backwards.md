# curl-jar-goes-backwards: curl's cookie file grew without bound, and then it went backwards

**Found by** an independent check of the fix for [ended-cookies-pile-up](ended-cookies-pile-up.md). The fix for [browser-mixes-releases](browser-mixes-releases.md) caused it.

**Showed.** `curl -b jar -c jar`, one request at a time, had 306 cookies after 300 reads. At a cut-off box it then went backwards on 8 names of 25.

**Cause.** A cookie that is ended comes back into curl's file with its old value, so a box could not tell that the jar keeps them. Past 150 cookies or 8 KB, curl leaves out those with the shortest names.
That was the one that has everything, and the box then overwrote it with less.

**Fix.** A jar with over 3 KB of small cookies also gets a spare of the whole, under the longest name. One that sends the spare without the whole is leaving cookies out, and gets no more small ones.

The spare has since given way to [a fix that also serves `curl -Z`](parallel-curl-goes-backwards.md), which the same test holds to.

**Test.** `TestAJarThatBringsEndedPartsBackAndLeavesCookiesOutForgetsNothing` in `internal/auth/session`, which fails without the fix. After 600 reads real curl had 88 cookies, and went backwards on none.

**Cost.** Such a curl comes to send 8 KB with each request, and is then safe only one request at a time. A browser that has had some 30 requests in flight keeps one more cookie, of up to 900 bytes. Earlier builds ignore the spare.

**Attack.** An independent tester had real curl follow a few names that were often published, and the bug still showed. With 3 or 8 names curl met its limit of 150 cookies before 8 KB,
and left out the spare with the whole. Its jar grew by a cookie a read, and it went backwards on 4 to 6 names of 12.
