# ended-cookies-pile-up: a simple cookie jar grew without bound

**Found by** an independent check of the fix for [browser-mixes-releases](browser-mixes-releases.md).

**Showed.** In a test, a jar that ignores lifetimes and empty values had 30 KB of cookies after 500 reads, one at a time. A request's headers may have 32 KB.

**Cause.** A box stops giving small cookies to a jar that sends an ended one back. It knew those by their empty value, which this jar never stored.

**Fix.** An ended cookie has the value `ended`.

**Test.** `TestSimpleJarsThatSendOneRequestAtATimeForgetNothingAndStaySmall` in `internal/auth/session`, whose case "skips empty values too" fails without the fix.

**Cost.** Five bytes for each cookie that is ended.

**Attack.** An independent tester read 600 names from real boxes with seven jars, of which six stayed under 2.5 KB and never went backwards. But `curl
-b jar -c jar` (7.88.1) keeps an ended cookie with its old value, so its jar grew to 111 KB, it left cookies out, and it went backwards at a cut-off
box. At `903b918` it did not.
