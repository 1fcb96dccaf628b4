# queued-try-writes-after-a-later-ones-409: an earlier try paid and wrote after a later one's 409

**Found by** an independent check of the fixes.

**Showed.** It had been waiting behind a third, with its connection open.

**Cause.** [The order of tries](tries-with-one-key-race.md) began when that wait ended, and spared a client that was still there.

**Fix.** It begins when the request reaches its box. Boxes on 0.2.0 don't keep it.

**Test.** `TestATryThatBeginsAfterAConflictRunsOnlyIfItCameAfterItToo` in `internal/service/transact`.

**Cost.** A retry gets 503 at a box that has yet to hear of the 409.
