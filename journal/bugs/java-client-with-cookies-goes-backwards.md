# java-client-with-cookies-goes-backwards: a box could not read the cookies of Java's stock jar

**Found by** an independent tester of the doors.

**Showed.** A client with `java.net.CookieManager` got version 26, and then version 25 at a box that was cut off.

**Cause.** Java takes a cookie with `Max-Age` and no `Expires` for RFC 2965's, and sends it back in quotes, with `$Path` and `$Domain` after it. A box took the quotes for damage.

**Fix.** One parser, `session.Cookies`, takes off quotes and skips those attributes, so the cookies that Java already has now protect it. New ones also have `Expires`.

**Test.** `TestAClientThatQuotesItsCookiesForgetsNothingAndStaysSmall` in `internal/auth/session`.

**Cost.** 39 bytes for each cookie that is set.
