# browser-is-locked-out-behind-nginx: after a burst, a browser's cookies were too long for the proxy, for good

**Found by** an independent tester.

**Showed.** Behind a stock nginx, a page fetched 150 to 600 new names at once. Chromium was left with over 8 KB of cookies, and nginx gave 400 for every request after that. The cookies last a year.

**Cause.** Each answer with news sets a cookie. Only a connection merged those of a burst, and nginx keeps none open. No later request reached a box, to have them merged.

**Fix.** [A box merges a browser's cookies whichever connections it uses](busy-proxy-undoes-the-cookie-merge.md). With one box behind nginx, four bursts of 150, 300 or 600 each left the browser served.

**Open.** Each box merges only its own answers, and leaves up to 2.5 KB. With nginx dealing requests to three boxes in turn, the second burst of 300 still shut Chromium out, and with six the first did.
A private bucket's names are [not merged at all](shared-connection-tells-of-a-private-name.md), nor is the burst of a browser that has no cookie yet, so about 140 of those are enough at one box.
To merge private names by the visit would tell of them to anyone who could plant or copy that cookie. A short life for the small cookies would end the refusals, but a browser that went quiet after a burst would then forget
what it had seen, and go backwards. So the proxy must take headers of 32 KB.

**Test.** `TestABurstThroughAProxyThatKeepsNoConnectionsLeavesCookiesThatItWillPass` in `internal/auth/session`, which fails without the fix.
`TestKnownIssueABurstThatAProxySpreadsOverManyBoxesLeavesCookiesThatItWillPass` and `TestKnownIssueSoDoesOneOfAsManyAsABrowserKeeps` are expected to fail.

**Cost.** That of the other fix.

**Attack.** An independent check saw the test fail without the fix. With one real box behind nginx, Chromium was served after 150 public names from a page of that box.
It was locked out, in 3 runs of 3 each, when the page was elsewhere and the browser was new or had been closed, and after 100 private names. Before cookies had the whole mark and a private name's folders, it was served after 135 of those (`longer-cookies-lock-out-behind-nginx`).
