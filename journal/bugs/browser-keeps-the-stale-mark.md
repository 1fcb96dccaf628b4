# browser-keeps-the-stale-mark: in a browser, a version that was once stale stayed so after the cut had healed

**Found by** an independent tester of the clients and connectors.

**Showed.** In Chromium, the JavaScript client's `stale` was still true 18 s after the box had stopped marking the name.

**Cause.** The browser keeps the header with its copy, and a 304 can't take a header away.

**Fix.** In a browser, the client checks a mark with a `HEAD` that passes the cache by. If the box no longer gives it, the copy is fetched afresh.

**Test.** "a stale mark that only a browser's cache still has is not passed on" in `client/js`, which fails without the fix. The tester's script passes.

**Cost.** One more round trip for each stale read in a browser. A script that uses `fetch` by itself still sees the kept mark.

**Attack.** An independent tester read the change, and ran the first script again in Chromium. Neither found anything.
