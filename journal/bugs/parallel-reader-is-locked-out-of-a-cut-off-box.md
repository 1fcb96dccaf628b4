# parallel-reader-is-locked-out-of-a-cut-off-box: a jar with room was taken for full

**Found by** an independent tester of the fix for [late-answer-hides-a-dropped-cookie](late-answer-hides-a-dropped-cookie.md), which caused it.

**Showed.** A box that was cut off refused a client with six requests in flight and at most 37 cookies, and a browser with 48 to 75.

**Cause.** After a late answer, every seal counted for its notes, though those had never been in the jar together.

**Fix.** Seals add at most 7 to the count, or 32 for a browser. Those margins are from the random histories, and are not proved.

**Test.** `TestLateAnswersDoNotMakeAJarWithRoomLookFull` in `internal/auth/session`.

**Cost.** After a late answer a jar may still be full from 38 cookies, or a browser's from 108.
