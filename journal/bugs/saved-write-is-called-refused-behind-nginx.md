# saved-write-is-called-refused-behind-nginx: a write that took effect was reported as refused

**Found by** an independent tester of clients.

**Showed.** Behind a stock nginx, with one lost answer. `put --if-absent` was saved, and reported a sure 412. `rm` deleted a name, and said that there was none.

**Cause.** nginx sends a `PUT` or `DELETE` again to the next box, and nothing told that repeat from a rival.

**Fix.** The Go client gives each write an ID, and the ledger keeps each ID's outcome. [The design](../marked-writes.md).

**Test.** `TestAWriteThatAProxyRepeatsGetsItsFirstAnswer` and `TestNoTryOfAWriteTakesEffectOnceAnotherHasBeenRefused` in `internal/box`.

**Cost.** Two rows at every box, for ten minutes, for each such write. A 404, 409, 412 or 507 takes one more entry. Other clients are as they were, unless they send the header.
