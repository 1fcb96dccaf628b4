# browser-drops-cookies: after a burst of over 150 new names, a browser may go backwards on some

**Found by** the author of the fix for [browser-mixes-releases](browser-mixes-releases.md).

**Showed.** In a test, a client asked for 300 new names at once, and kept 150 cookies, as a browser does. It had forgotten some of the names.
Real Chromium did the same: a cut-off box then gave it the old version of 11 of the first 150.

**Cause.** Each answer with news sets a cookie of its own, and only a later request let a box fold them. A browser that has too many drops the oldest.

**Fix.** A browser's burst shares a few connections, so a connection remembers the cookies that it has set and that no request has shown yet. At sixteen, the next answer sets their union and ends them.
A first try merged only for requests with the same cookies, and failed in Chromium, whose first answers come while it is still making the requests.
Now a request continues a burst if it is a browser's, and has the newest cookie of the one before, and most of the others.

A box now does so for [all of a browser's connections together](busy-proxy-undoes-the-cookie-merge.md), so a proxy no longer undoes it.

Merging can't help where no memory has enough of the burst: it comes from seven boxes or more, the names are [private](shared-connection-tells-of-a-private-name.md), the browser had no cookie, or
[had been closed](look-alike-browsers-share-one-merge.md) and is behind a proxy. So a second fix lets a box tell that cookies were dropped, however they came:
- A browser is given three canaries, one of each priority. They are set once, so it drops one before what it has been given since.
- Each answer with news sets a ceiling: a cookie of high priority that is named by a round position above the news. Answers in flight share a few, and none can lower one. News above every round position has its own cookie at that priority.
- A jar that lacks a canary, or has 128 cookies, is held to its highest position for every name, as [curl's](parallel-curl-goes-backwards.md) is. The count is for a first burst, whose every answer sets the canaries anew.

**Open.** A first burst, of a browser that had no cookie or has just lost a canary, is found out only by its count. That fails if the site has over 22 cookies for other paths and hosts, or if
later requests show its first answers, and their merges empty the jar after something was dropped. In a model of Chromium's jar, 1 of some 1,000 random bursts that dropped cookies forgot a name, in the second way.
A ceiling can be dropped too: after 70 answers that are each at the very end of their box's ledger and are all lower, or, in a browser that knows no priorities, after 150 lower ones of a burst.

No fix keeps both the third promise and the fourth. If the cookies' names are bounded, then in a long enough run two answers set the same ones, and if the earlier comes last the jar is as if the later had never come.
If they are not, enough answers push any cookie out, and a first burst then leaves the jar that the last of its answers would have left alone. A cut-off box must refuse both of those browsers, or neither, and the count only chooses which.
Ceilings with fixed names, one for each number of final zero bits, were considered, and fail in the first way. One canary alone was tried: Chromium spares 30 cookies of each priority or more, and 8 bursts of names that were being published went unnoticed.

A release's names count as one, so a deployed site doesn't have it. Nor does a browser that still has the object, and revalidates it.

**Test.** `TestABurstOverAFewConnectionsNeverHasMoreCookiesThanABrowserKeeps` and `TestNorDoesOneWhoseLaterRequestsShowAFewOfItsAnswers` in `internal/auth/session`, which fail without the first fix, and `dropped_test.go` for the second.
`TestABrowserThatDropsItsOldestCookiesForgetsNothing` replaces the test that was expected to fail, whose jar knew no priorities and whose boxes had no ledger. `TestKnownIssueABrowserThatDropsCookiesOfItsFirstBurstIsAlwaysFoundOut` shows what is open.
Real Chromium fetched 400 names through nginx. Before the second fix, a cut-off box gave it the old versions of over a quarter: with no cookie, with private names, and reopened behind a proxy with many connections.
With it the box gave none, in one run of each. Neither build gave any after a burst from nine boxes, or to three browsers that were alike. No other browser was tried.

**Cost.** Up to 8 KB for a connection. Browsers that share one through a proxy, and have much the same cookies, may be held to each other's versions, and so be refused those names by a box that is cut off.

A browser that has dropped cookies, or has had 128 at once, or whose canaries have lasted their year, is refused every name by a box that is behind its ceiling. That may be as high as the ledger was when it had its newest version.
If a recovery gives that position up, it is refused every name that has not been published since, until it forgets its cookies. After a restore from a backup it is refused until the ledger has passed the position.
Every browser sends about 100 bytes more, and an answer with news has one more header, so a first burst [fills nginx's 8 KB](browser-is-locked-out-behind-nginx.md) two to four names sooner. Older boxes ignore the new cookies.

**Attack.** An independent check saw both tests fail with the merge turned off. On real boxes, Chromium did not go backwards after a burst of 400 directly (2 runs), over HTTP/2 (3), or through a quiet nginx (2).
It still did, in 2 runs of 2, when nginx's few connections also carried another browser's requests (`busy-proxy-undoes-the-cookie-merge`). With its default limit of 8 KB, nginx refused the request after the burst, which was over that before the fix too.
None of 36 forged cookies and headers had another client on the same connection refused. But such a client was given the hash and version of a private name that the other had read (`shared-connection-tells-of-a-private-name`).
With the merge by visit, Chromium did not go backwards after a burst of 400 directly, over HTTP/2, or through a quiet or a busy nginx, in one run each.
It did through one box behind nginx, when it had been closed and the page came from its cache (`reopened-browser-has-no-visit`).
An independent check saw the second fix's tests fail without it. On real boxes Chromium did not go backwards after a first burst of 400, or a private one, in one run each.
Python's and Go's jars, curl and one-cookie clients, reading one name at a time through nginx, fared as before, but for a curl that passes for a browser, which was refused five names sooner. The longest answer's headers grew from 3,441 bytes to 3,528.
But a cut-off box refused unchanged names to a Chromium that had read nothing newer than the box had, and went on doing so after a forced recovery, in 2 runs of 2 (`ceiling-refuses-a-browser-that-saw-nothing-new`). It took a first burst of 130,
or 70 beside 60 cookies of the site's own, or 190 at another host name of the domain, or 14 names, one at a time, at each of eleven host names. The build before served them all.
A script with a browser's `User-Agent` that sends back only the last answer's cookies was refused so after three reads (`last-answers-cookies-lack-the-canaries`). Mixed builds were not tried.
