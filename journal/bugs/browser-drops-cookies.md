# browser-drops-cookies: after a burst of over 150 new names, a browser may go backwards on some

**Found by** the author of the fix for [browser-mixes-releases](browser-mixes-releases.md).

**Showed.** In a test, a client asked for 300 new names at once, and kept 150 cookies, as a browser does. It had forgotten some of the names.
Real Chromium did the same: a cut-off box then gave it the old version of 11 of the first 150.

**Cause.** Each answer with news sets a cookie of its own, and only a later request let a box fold them. A browser that has too many drops the oldest.

**Fix.** [A request with 140 cookies is confirmed with the leader, or refused](../bounded-cookie.md). That entry has the fixes that came before: merging at the box, and canaries with ceilings.

**Test.** `TestNoKindOfJarForgetsAnythingOrOutgrowsItsBytes` in `internal/auth/session`, and `TestABrowserThatMayHaveDroppedACookieIsConfirmedOrRefused` in `internal/frontend/web`.

**Cost.** A box that is out of touch [refuses such a browser every name](ceiling-refuses-a-browser-that-saw-nothing-new.md) until the heal.
