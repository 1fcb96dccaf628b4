# js-watch-is-silent-under-a-get-only-cors-rule: in a browser, a watch never yielded if its bucket's CORS rule allowed only `GET`

**Found by** an independent tester of the clients and connectors.

**Showed.** In Chromium, `get` worked, and `watch` gave nothing and threw nothing.

**Cause.** A watch is a `HEAD` with `Prefer`. The rule allowed neither, and a page can't tell that from a box that is down.

**Fix.** A rule for `GET` allows `HEAD`, which shows less. Every rule allows `Prefer`.

**Test.** `TestARuleThatLetsAPageReadLetsItWatch` in `internal/httpd/reply` fails without the fix. The case passes.

**Cost.** A box allows a page that much more than S3 does.

**Attack.** An independent check watched in Chromium, at real boxes, under a rule for `GET` that allows no headers, in a public bucket and a private one. Both watches worked.
A rule for another origin, and one for `PUT`, still kept a `HEAD` from the page. The test fails with either half undone.
