# origin-vary-star-is-missed-in-a-list: an answer that could not be reused was

**Found by** an independent check.

**Showed.** `Vary: Accept-Encoding, *` lasted its whole `max-age`.

**Cause.** The header was compared as text.

**Fix.** It is read as a list. An `Expires` in the past and `Pragma: no-cache` are remembered in the same way, so a bare 304 doesn't lose them.

**Test.** `TestHowLongAnAnswerLasts`, `TestAnAnswerThatMayNotBeReusedStaysSoAfterABare304`.

**Cost.** None.
