# curl-polling-goes-backwards: a curl that followed a few names still grew its cookie file without bound, and went backwards

**Found by** an independent check of the fix for [curl-jar-goes-backwards](curl-jar-goes-backwards.md), which was incomplete.

**Showed.** `curl -b jar -c jar` read three names that were often published, 300 times. It then read 12 others, and went backwards on 6 of them at a cut-off box.

**Cause.** Its cookies were small, so it met curl's limit of 150 cookies before that of 8 KB. That limit doesn't go by a name's length, so the whole and its spare were left out together.
The box went on giving small cookies, and overwrote both with less.

**Fix.** Such a jar is now found out before either limit. A merge in a jar of 48 small cookies or more also sets a receipt, which names those that it ended. A client that sends the receipt with all of
them gets no more. [Only curl is given receipts.](chromium-taken-for-curl.md)

The receipt has since given way to [a fix that also serves `curl -Z`](parallel-curl-goes-backwards.md), which the same test holds to.

**Test.** `TestAJarThatBringsEndedPartsBackNeverHasMoreCookiesThanCurlSends` in `internal/auth/session`, which fails without the fix.
The check's script passes with 3 names and with 8. Real curl (7.88.1), after 500 reads of 1 to 400 names, had at most 63 cookies, and had forgotten nothing.

**Cost.** Such a curl is safe only one request at a time, and every answer to it sets cookies. Earlier builds ignore the receipt.
A cookie file that has already passed 150 cookies is not mended, and nor is one in which the site's own cookies take it past that.

**Attack.** An independent tester found two wrong answers that this fix, as first made, caused: [`curl -Z` goes backwards](parallel-curl-goes-backwards.md), and so did real Chromium, which was
mistaken for such a jar. That took a page which asked for 80 names twice over, all at once, and then preloaded four stylesheets; in 4 loads of 10 it went backwards on 5 of the next 6 names, and in none of 5 without the fix.
Chromium passed the case `browser-mixes-releases` and 600 random reads, 30 at once, and both tests fail if the receipt is ignored.
