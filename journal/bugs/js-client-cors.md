# js-client-cors: in a browser, the JavaScript client failed against a healthy box in three ways

**Found by** an independent tester of the clients, in Chromium.

**Showed.** In a bucket with CORS rules, every compressed object was "broken off". A picture with a `max-age` that the page had shown could not be fetched.
And once the client had seen a newer version of such an object, it could get none until the browser's copy lapsed.

**Cause.** Rules did not expose `Content-Encoding`, so the client compared the unpacked length with the packed one. A request with no `Origin` got an answer
that no page may read, and the browser kept it. The client asked again with a header that the browser's cache doesn't heed.

**Fix.** Every rule exposes the encoding. In a bucket with no rules, a public answer with a `Cache-Control` of its publisher's allows any origin, whoever asked.
The client asks again past the cache.

**Test.** `TestEveryRuleLetsAPageSeeTheEncoding` in `internal/httpd/reply`, `TestAnAnswerThatABrowserMayKeepIsFitForAPageWhoeverAsked` in `internal/frontend/web`,
and "an answer that is behind is not asked of the browser's cache again" in `client/js`, which fail without the fixes. The tester's script passes.

**Cost.** Such an answer has 66 more bytes of header.

**Attack.** An independent tester read the change, and checked on a real box that a public answer with a lifetime allows any
origin and a private one does not. Nothing was found; no browser was run.
