# look-alike-browsers-share-one-merge: reopened browsers that were alike, and burst together, kept hundreds of cookies

**Found by** an independent check of the fix for [reopened-browser-has-no-visit](reopened-browser-has-no-visit.md), which caused it.

**Showed.** Three clients with one `User-Agent`, the same cookies and no visit each fetched 400 new names over connections of their own. They kept 132 to 388 cookies, where they had kept 19.
Chromium [dropped some](browser-drops-cookies.md), and a cut-off box gave it old versions.

**Cause.** Their likeness came before their connections, so they shared one memory. Each union went only to the browser whose request completed it, and the others kept their parts.

**Fix.** A request with no visit goes by its connection if that has carried its client before, and by its likeness only if not.

**Open.** Through a proxy that keeps no connections, such browsers still share a memory, since nothing tells their requests apart.
Through one that spreads a burst over more than about nine kept connections, each of those leaves up to sixteen cookies, even for one reopened browser. Both were so before there were likenesses.
To note each part in both memories was tried. One browser over 40 connections kept 23 cookies in place of 375, but two of three that were alike still kept 407. An answer may then end 32 cookies, which with two unions
is more than the 4 KB of headers that nginx takes, and each memory would have to take in the other's unions before it could end them. It was not kept. Nor was [a way to find out dropped cookies](browser-drops-cookies.md).

**Test.** `TestLikeBrowsersThatBurstTogetherEachHaveTheirCookiesMerged` in `internal/auth/session`, which fails without the fix. On real boxes two or three such clients kept 19 cookies each,
and a reopened Chromium behind nginx still did not go backwards. `TestKnownIssueSoTheyDoThroughAProxy` is expected to fail, in both ways.

**Cost.** The second open way, which going by likeness alone had mended. This bug was worse, since it needed no proxy.

**Attack.** An independent check saw the test fail without the fix, and three such clients keep 19 cookies each on real boxes. It read the change, found nothing new, and ran no browser.
Another tried the fix that looked for dropped cookies, since undone, and ran no like browsers. What it found is under [browser-drops-cookies](browser-drops-cookies.md).
