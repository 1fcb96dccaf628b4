# reopened-browser-has-no-visit: a browser that had been closed went backwards after a burst through a proxy

**Found by** an independent check of the fix for [busy-proxy-undoes-the-cookie-merge](busy-proxy-undoes-the-cookie-merge.md), which missed it.

**Showed.** Chromium was closed and opened again, and a page in its cache fetched 400 new names through nginx. A cut-off box then gave it the old versions of 6 to 147.

**Cause.** The name of a visit ends with the browser, and the burst was on its way before any answer could give another. So nothing merged its cookies, and it [dropped some](browser-drops-cookies.md).

**Fix.** A box merges the public names of requests that have no visit by what they do have: the same small cookies and `User-Agent`. It forgets those after ten quiet seconds, and [prefers a connection](look-alike-browsers-share-one-merge.md) that has carried them before.
Only the first answers of such a burst name a visit, or the requests that follow would be spread over many. The visit's cookie lasts no longer than it did.

Answers with no news, or for private names, still name one each. What that leaves is in [browser-drops-cookies](browser-drops-cookies.md).

**Test.** `TestABurstOfABrowserThatWasClosedLeavesCookiesThatAProxyWillPass` in `internal/auth/session`, which fails without the fix, and the two after it. On real boxes the cut-off box refused all 400.
`TestABoxGivesABrowserANameForItsVisit` in `internal/box` fails if a box is given no memory of visits, or the cookie is given a lifetime.

**Cost.** Browsers that have just been opened, and are alike in those ways, may be held to each other's versions of public names, as those that share a connection may. A cut-off box would refuse them those, and [others too](../../docs/GUARANTEES.md#3-forward) if they come to over 60.

**Attack.** An independent check saw the first test fail without the fix. It then had browsers that are alike fetch 400 names at once from a real box, each on connections of its own. Only one is sent each merge, so
three clients that acted so kept 132 to 388 cookies, where the build before left 19 (`look-alike-browsers-share-one-merge`). One alone, or three with different agents, kept 19.
A cut-off box gave three such Chromiums some old versions in 2 runs of 4. It did in 1 of 3 with the build just before, and in none of 3 with 3bf9247d.
