# busy-proxy-undoes-the-cookie-merge: behind a proxy that another browser was using, a browser still went backwards after a burst

**Found by** an independent check of the fix for [browser-drops-cookies](browser-drops-cookies.md), which missed it.

**Showed.** Chromium fetched 400 new names through nginx, whose few connections also carried 160 requests a second from another browser. A cut-off box then gave it two old versions, in 2 runs of 2.

**Cause.** A connection remembered one client, so each of the other's requests made it forget the burst.

**Fix.** It remembers the last four. In 3 runs of 3, Chromium no longer went backwards.

**Open.** Four others between two of a browser's requests still make a connection forget it. A proxy may carry any number, so no bounded memory is enough, and
[the limit in the guarantees](../../docs/GUARANTEES.md#3-forward) no longer depends on connections. The rest is in [browser-drops-cookies](browser-drops-cookies.md).

**Test.** `TestNorDoesOneThatSharesItsConnectionWithAFewOtherBrowsers` in `internal/auth/session`, which fails without the fix. `TestKnownIssueNorDoesOneThatSharesItsConnectionWithMany` is expected to fail.

**Cost.** Up to 8 KB for a connection, where it was 2. Browsers that look alike are more often held to each other's versions of public names.

**Attack.** An independent check saw the test fail without the fix. On real boxes Chromium did not go backwards after a burst of 400, in one run directly and one through the busy nginx.
