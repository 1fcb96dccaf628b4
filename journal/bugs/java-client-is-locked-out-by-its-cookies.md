# java-client-is-locked-out-by-its-cookies: Java's stock jar got 431 for good after 574 names

**Found by** an independent tester of the doors.

**Showed.** One client read a video's segments, one at a time, at a healthy box. Each answer added a cookie, until its requests were too long.

**Cause.** A box [could not read quoted cookies](java-client-with-cookies-goes-backwards.md), and so ended none.

**Fix.** It reads them.

**Test.** `TestAClientThatQuotesItsCookiesForgetsNothingAndStaysSmall` in `internal/auth/session`.
