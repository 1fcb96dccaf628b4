# elections-in-a-cut-lock-a-cookie-out: after many elections, a cut-off box refuses a client with cookies every name that it has read

**Found by** `TestSoakWithALiveStream` in `lab/faults`, with `-seed 126347`.

**Showed.** A cut of 95 s had four elections. Two reads of unchanged names then got 503, though the client had seen only 25 newer names.

**Cause.** A cookie names the tenures of its positions, so that a box of another ledger can't take them for its own. It keeps the latest four. A box that has reached none of them can check nothing, and refuses.

**Tried.** Keeping up to 16, as room allowed, was undone: it [let a client go backwards](old-name-hides-a-cookies-dropped-tenures.md). So would trusting the unchecked positions.
Choosing the four better, and raising the positions between them, needs no new field, but only guesses where a cut began.

**Fix.** The four marks stay as they are, so 0.3.0 reads them alike. Beside them the whole has up to 12 *anchors*: the writing box's own history spans, as far as it has checked the cookie.
A box that has the same span at an anchor serves up to there. No box copies an anchor, so none can come to cover what another ledger's box has added, which is how the first fix failed.

**Left.** The anchors are the 8 latest spans that have any of the cookie's positions, and the 4 longest before those. After 12 elections a short span may have none.

**Test.** `anchors_test.go` in `internal/auth/session`, with up to 40 elections, and with two ledgers at random.

**Cost.** About 12 bytes of cookie for each anchor, or 16 after a recovery, for a client that has seen over four leaders. An anchor has 48 bits of its span's id, where a mark has 64.
