# recoverers-join-token-outlives-its-revocation: revoking the box that had recovered left its join token good

**Found by** an independent tester of the operator's tools, by reading.

**Showed.** Another box joined by that token.

**Cause.** The recovery enrolled its box afresh, with no token.

**Fix.** It announces the box, which keeps the token, or marks it unknown. A box that was draining or removed in that history is still enrolled afresh.

**Test.** `TestRevokingTheBoxThatRecoveredEndsItsJoinToken` in `internal/ledger`.

**Cost.** None.
