# elections-in-a-cut-lock-a-cookie-out: after many elections, a cut-off box refuses a client with cookies every name that it has read

**Found by** `TestSoakWithALiveStream` in `lab/faults`, with `-seed 126347`.

**Showed.** A cut of 95 s had four elections. Two reads of unchanged names then got 503, though the client had seen only 25 newer names.

**Cause.** A cookie names the tenures of its positions, so that a box of another ledger can't take them for its own. It keeps the latest four. A box that has reached none of them can check nothing, and refuses.

**Open.** Keeping up to 16, as room allowed, was tried and undone: it [let a client go backwards](old-name-hides-a-cookies-dropped-tenures.md). So would trusting the unchecked positions.

**Test.** `TestABoxThatHasMissedFourElectionsServesACookieTheNamesThatHaveNotChanged` in `internal/auth/session` is expected to fail.

**Cost.** None.
