# browser-drops-cookies: after a burst of over 150 new names, a browser may go backwards on some

**Found by** the author of the fix for [browser-mixes-releases](browser-mixes-releases.md).

**Showed.** In a test, a client asked for 300 new names at once, and kept 150 cookies, as a browser does. It had forgotten some of the names.
Real Chromium did the same: a cut-off box then gave it the old version of 11 of the first 150.

**Cause.** Each answer with news sets a cookie of its own, and only a later request let a box fold them. A browser that has too many drops the oldest.

**Fix.** A browser's burst shares a few connections, so a connection remembers the cookies that it has set and that no request has shown yet. At sixteen, the next answer sets their union and ends them.
A first try merged only for requests with the same cookies, and failed in Chromium, whose first answers come while it is still making the requests.
Now a request continues a burst if it is a browser's, and has the newest cookie of the one before, and most of the others.

A box now does so for [all of a browser's connections together](busy-proxy-undoes-the-cookie-merge.md), so a proxy no longer undoes it.

**Open.** It still shows where no memory has enough of the burst:
- its answers come from seven boxes or more;
- the browser had no cookie when it began, so that nothing tells its requests from so many clients';
- it [had been closed](reopened-browser-has-no-visit.md), and so many answers with no news come while it makes the requests that those have many visits' names;
- it had been closed, and a proxy [spreads its burst](look-alike-browsers-share-one-merge.md) over more than about nine connections that it keeps, or keeps none while a browser just like it bursts too;
- a proxy mixes it with others, and 2,048 of them have news from the box between two of its requests;
- the names are [a private bucket's](shared-connection-tells-of-a-private-name.md), which are never merged.

For answers that know nothing of each other, no fix keeps both the third promise and the fourth. A browser keeps 150 cookies, so of 300 answers most must share a cookie or lose theirs, and of those that share one, any may come last.
Each must then cover the others' names and versions, which it doesn't know. So it holds back names that its client has never read, and a cut-off box refuses those, though it owes them.
That could be kept for a jar that is full, as [curl's](parallel-curl-goes-backwards.md) is. But curl keeps what it leaves out, and a browser doesn't. So every answer with news would have to set that cookie beforehand,
named by its position so that none could lower it, and a burst of names that are being published would have as many of those as of the others. For other bursts it turns a wrong answer into refusals.

**Tried, and undone.** A second fix did that. A browser was given three canaries, one of each priority, which it would drop before any part. Each answer with news set a ceiling: a cookie of high priority, named by a round position above the news.
A jar that lacked a canary, or had 128 cookies, was held to its ceiling for every name. Chromium, which had been given the old versions of over a quarter of 400 names, was then given none: with no cookie, with private names, or reopened behind a proxy.
In a model of its jar, 1 of some 1,000 bursts that dropped cookies still forgot a name. In a jar that knows no priorities, 36 of 75 bursts of names of every age did.

But it [refused browsers that had dropped nothing](ceiling-refuses-a-browser-that-saw-nothing-new.md), for good after a forced recovery, and [some scripts](last-answers-cookies-lack-the-canaries.md).
The scripts could be excused. And a ceiling that went only half of the way from its news to the ledger's end had Chromium served in the four cases that were found, with no old version after a burst of 400.
In the model, such refusals came back if the browser's newest name was from just before the cut, and that could not be mended:
- A closer ceiling is shared by fewer answers. 400 names of every age set up to 17 at first, 36 at half of the way, and 75 at a quarter. Chromium spares 70 cookies of that priority.
- The site's own cookies must be counted, since the browser counts them. Beside 60 of them, a first burst that has lost parts leaves as few as 90 of ours.
- The whole cookie can't excuse a canary that another host name's cookies pushed out. Of two answers in flight it has only the later's news, and once the earlier's part is gone, the jar is that of a browser which never had it.
- For the same reason, a ceiling that a recovery gave up may be all that is left of a version that was given up. To ignore it gives that browser the older version, and to heed it locks out one that saw none.

Ceilings with fixed names were considered: the earlier of two answers may come last, and lower one. One canary alone was tried: 8 bursts of names that were being published went unnoticed.

A release's names count as one, so a deployed site doesn't have it. Nor does a browser that still has the object, and revalidates it.

**Test.** `TestABurstOverAFewConnectionsNeverHasMoreCookiesThanABrowserKeeps` and `TestNorDoesOneWhoseLaterRequestsShowAFewOfItsAnswers` in `internal/auth/session`, which fail without the fix, and the two after them.
Real Chromium no longer went backwards after bursts of 250 to 400. `TestKnownIssueABrowserThatDropsItsOldestCookiesForgetsNothing`, in which no answer knows of another, is expected to fail.

**Cost.** Up to 8 KB for a connection. Browsers that share one through a proxy, and have much the same cookies, may be held to each other's versions, and so be refused those names by a box that is cut off.

**Attack.** An independent check saw both tests fail with the merge turned off. On real boxes, Chromium did not go backwards after a burst of 400 directly (2 runs), over HTTP/2 (3), or through a quiet nginx (2).
It still did, in 2 runs of 2, when nginx's few connections also carried another browser's requests (`busy-proxy-undoes-the-cookie-merge`). With its default limit of 8 KB, nginx refused the request after the burst, which was over that before the fix too.
None of 36 forged cookies and headers had another client on the same connection refused. But such a client was given the hash and version of a private name that the other had read (`shared-connection-tells-of-a-private-name`).
With the merge by visit, Chromium did not go backwards after a burst of 400 directly, over HTTP/2, or through a quiet or a busy nginx, in one run each.
It did through one box behind nginx, when it had been closed and the page came from its cache (`reopened-browser-has-no-visit`).
An independent check saw the tests of the second fix, which has been undone, fail without it. On real boxes Chromium did not go backwards after a first burst of 400, or a private one, in one run each.
Python's and Go's jars, curl and one-cookie clients, reading one name at a time through nginx, fared as before, but for a curl that passes for a browser, which was refused five names sooner. The longest answer's headers grew from 3,441 bytes to 3,528.
But a cut-off box refused unchanged names to a Chromium that had read nothing newer than the box had, and went on doing so after a forced recovery, in 2 runs of 2 (`ceiling-refuses-a-browser-that-saw-nothing-new`). It took a first burst of 130,
or 70 beside 60 cookies of the site's own, or 190 at another host name of the domain, or 14 names, one at a time, at each of eleven host names. The build before served them all.
A script with a browser's `User-Agent` that sends back only the last answer's cookies was refused so after three reads (`last-answers-cookies-lack-the-canaries`). Mixed builds were not tried.
