# earlier-try-writes-after-its-retrys-409: a try that lay at a paused box wrote after its retry had got 409

**Found by** an independent tester.

**Showed.** Its connection was still open.

**Cause.** [The fix for prompt retries](prompt-retry-is-told-it-was-overtaken.md) took a client that waits for one that came later.

**Fix.** A 409's step is marked, and no try passes one that its box had not heard of.

**Test.** `TestATryThatMayBeFromBeforeAConflictIsRefusedThoughItsClientWaits` in `internal/service/transact`.

**Cost.** A retry that follows a 409 at once may get 503 at another box, which can't tell it from that earlier try.
