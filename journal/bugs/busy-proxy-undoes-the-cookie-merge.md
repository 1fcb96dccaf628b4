# busy-proxy-undoes-the-cookie-merge: behind a proxy that another browser was using, a browser still went backwards after a burst

**Found by** an independent check of the fix for [browser-drops-cookies](browser-drops-cookies.md), which missed it.

**Showed.** Chromium fetched 400 new names through nginx, whose few connections also carried 160 requests a second from another browser. A cut-off box then gave it two old versions, in 2 runs of 2.

**Cause.** A connection remembered one client, so each of the other's requests made it forget the burst.

**Fix.** It remembers the last four. In 3 runs of 3, Chromium no longer went backwards.

Four others between two of a browser's requests still made a connection forget it, and a proxy that keeps no connection had nothing merged. Cookies can't tell one browser from another that has seen the same.
So a browser is now given a random name for its visit, and the box merges by that, whichever connections it uses. It goes by the connection only for a visit that it doesn't know.
What is left is in [browser-drops-cookies](browser-drops-cookies.md).

**Test.** `TestNorDoesOneThatSharesItsConnectionWithAFewOtherBrowsers` in `internal/auth/session`, which fails without the first fix. `TestNorDoesOneThatSharesItsConnectionWithMany` was expected to fail. It now gives its box
that memory, and fails without the second, as `visit_test.go` does. With twelve other browsers on nginx's connections, Chromium went backwards in 2 runs of 2 before, and in none of 2 after.

**Cost.** Up to 8 KB for a connection, and 4 MB for a box's 2,048 visits. A browser has one more cookie, by which a box could follow it until it is closed. No box logs that, or passes it to a service.

**Attack.** An independent check saw the test fail without the fix. On real boxes Chromium did not go backwards after a burst of 400, in one run directly and one through the busy nginx.
A later check saw the changed test fail with the visit's memory turned off. Its load and limit are as they were, so it is as strict, though no test of these covers a box's being given that memory.
On a real box, 32,000 made-up visits with long headers added 23 MB at most. A client with another's cookies but its own visit was told of none of the other's names, and with the same visit only of public ones.
The visit was in no log, and a `--no-cookie` bucket set none. But a browser that has been closed has no visit, and a burst from its cached page went backwards in 3 runs of 3 (`reopened-browser-has-no-visit`).
