# browser-is-locked-out-behind-nginx: after a burst, a browser's cookies were too long for the proxy, for good

**Found by** an independent tester.

**Showed.** Behind a stock nginx, a page fetched 150 to 600 new names at once. Chromium was left with over 8 KB of cookies, and nginx gave 400 for every request after that. The cookies last a year.

**Cause.** Each answer with news sets a cookie. Only a connection merged those of a burst, and nginx keeps none open. No later request reached a box, to have them merged.

**Fix.** [Each of those cookies is under 40 bytes](../bounded-cookie.md), so all that Chromium keeps fit in the 8 KB.

**Test.** `TestNoKindOfJarForgetsAnythingOrOutgrowsItsBytes` in `internal/auth/session`, which holds Chromium's jar to nginx's limits. Real Chromium behind a stock nginx and five boxes was served after a burst of 400.
