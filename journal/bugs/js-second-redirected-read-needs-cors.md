# js-second-redirected-read-needs-cors: from another origin, the JavaScript client's second read of a redirected path failed

**Found by** an independent check of the fix for [js-forgets-an-origins-redirect](js-forgets-an-origins-redirect.md), which caused it.

**Showed.** In Chromium, in a bucket whose CORS rule allowed no headers, the first read worked and every later one failed.

**Cause.** The client now tells each step what it has seen, and the preflight for that header got 403.

**Fix.** Every rule allows `Tidewater-Min-Version`, as it exposes the box's own headers. That header can only narrow what a read gets.

**Test.** `TestEveryRuleAllowsALeastVersion` in `internal/httpd/reply`, which fails without the fix.

**Cost.** A box of an earlier build still refuses that preflight.

**Attack.** An independent check saw the test fail without the fix, and the case pass on real boxes. Beyond that it only read the change, and found nothing.
