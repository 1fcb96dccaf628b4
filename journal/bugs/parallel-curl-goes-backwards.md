# parallel-curl-goes-backwards: `curl -Z` with a well-used cookie file went backwards

**Found by** an independent tester of the fix for [curl-polling-goes-backwards](curl-polling-goes-backwards.md), which caused it.

**Showed.** After 60 reads in a row, one `curl -Z -b jar -c jar` read 12 names at once. At a cut-off box it then went backwards on 11 of them.

**Cause.** curl (7.88.1) reads its file again before it writes it, which brings back the cookies that a box has ended. So it was soon given only the one that has everything.
Of the answers in flight, the last erased the others.

**Fix.** curl keeps a cookie that was overwritten. So its small cookies are now overwritten with ones that last a second, and it is always given more. The spare and the receipt are gone.
A jar of 64 cookies is near the most that curl sends, and gets one that holds every name to a single position, which answers in flight share. A request from which cookies
have been left out all the same is refused, and the refusal makes room. That also finds out a curl that gives another name.

One rule for every client was considered, and not built: a browser would hold the overwritten cookies beside the others, and reach its own limit sooner. So the `User-Agent` is still read, but either mistake is now safe.

**Test.** `curl_test.go` in `internal/auth/session`, and `TestARequestThatLeavesCookiesOutIsRefusedAndTheNextIsHeldToThem` in `internal/frontend/web`, which fail without the fix.
The tester's script passes, as do those of the bugs before it, with real curl and real Chromium.

**Cost.** A curl that reads some 60 new names within two seconds, several at a time, is then refused every name by a box that is behind that position. If a recovery gives the position up, it is refused
every name that has not been published since, until it forgets its cookies. Of 400 new names, real curl was refused none with 1, 5, 13 or 50 in flight, and about 95 with 300.
Under another name it was refused one read, or one batch, once. A cookie file that earlier builds had filled is refused for a few seconds. Their spare is honoured, and merged away.
A box of an earlier build sees the shared position only in the one cookie that has everything.

**Attack.** An independent tester ran ten kinds of client, with cookies, tags or numbers, through cuts and killed leaders, on this build and on a mix with the one before:
none went backwards in some 61,000 answers, where a client that kept nothing did 610 times. But after `curl -Z` had been given the shared position, the one cookie that
has everything could lack it and was no longer kept up, so a cut-off box of the earlier build took 7 such jars of 34 backwards. With 150 in flight, 317 reads of 600 were
refused in one run.
