# old-name-hides-a-cookies-dropped-tenures: a client went backwards between two ledgers

**Found by** an independent check of [a fix](elections-in-a-cut-lock-a-cookie-out.md), which caused it.

**Showed.** A box on 0.2.0 cut a cookie to four tenures. A read of an old name then added a fifth, below those that had been dropped, and another ledger's box served an older version.

**Cause.** A box trusts whatever is before a cookie's oldest tenure, once it has reached that. This is sound only if their number never grows after a drop.

**Fix.** That fix was undone. A later one must keep out any tenure that is older than one which was dropped.

**Test.** `TestAnOldNameFromAnotherLedgersBoxAnchorsNothingThatTheBoxHasNotChecked` in `internal/auth/session`, which came with the later fix.

**Cost.** That bug was open until then.
