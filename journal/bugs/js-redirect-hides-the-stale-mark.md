# js-redirect-hides-the-stale-mark: the JavaScript client gave an answer as current that a stale redirect had led to

**Found by** an independent check of the clients, by reading. It was then shown in a test.

**Showed.** A redirect was marked stale, and its target was not, as when that comes from another box or from the browser's cache. `get` gave `stale: false`.

**Cause.** `fetch` follows a redirect by itself, and a browser shows a script none of its headers.

**Fix.** A box gives a redirect as a 300 if the query asks for that. The client makes a read that was redirected again in that way, and follows it a step at a time.

**Test.** "a read is stale if a redirect on its way was" in `client/js`, and `TestAScriptMayAskForARedirectThatIsNotFollowed` in `internal/frontend/web`, which fail without the fix.

**Cost.** A redirected read makes each of its requests twice, though it takes the bytes once. A box of an earlier build ignores the query, and its mark stays hidden.

**Attack.** An independent tester followed chains, fragments and queries with Node on real boxes, and all were right. But the fix broke a site whose `_headers` has its
own `Access-Control-Expose-Headers`: in Chromium, from another origin, the client could not see `Location`, fetched `null`, and gave the home page as the file.
