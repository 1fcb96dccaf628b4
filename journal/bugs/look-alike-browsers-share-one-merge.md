# look-alike-browsers-share-one-merge: reopened browsers that were alike, and burst together, kept hundreds of cookies

**Found by** an independent check of the fix for [reopened-browser-has-no-visit](reopened-browser-has-no-visit.md), which caused it.

**Showed.** Three clients with one `User-Agent`, the same cookies and no visit each fetched 400 new names over connections of their own. They kept 132 to 388 cookies, where they had kept 19.
Chromium [dropped some](browser-drops-cookies.md), and a cut-off box gave it old versions.

**Cause.** Their likeness came before their connections, so they shared one memory. Each union went only to the browser whose request completed it, and the others kept their parts.

**Fix.** A box [no longer remembers browsers](../bounded-cookie.md), or looks at their `User-Agent`.

**Test.** `TestNoKindOfJarForgetsAnythingOrOutgrowsItsBytes` in `internal/auth/session`, whose boxes have no memory to share.
