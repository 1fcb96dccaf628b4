# k06-unawaited-last-write-is-dropped: an unanswered write on an old connection is dropped

**Found by** an independent tester of the promises.

**Showed.** A put on a connection that had been opened before another client's confirmed write never took effect. Its client did not wait.

**Cause.** Its fence is from when the connection was last seen waiting.

**[A limit](../refuting-the-limits.md).** Raising the fences of idle connections would end it. But the box sees just the same if the put was sent first, held up on the client's side, given up, and sent again elsewhere. One of the two must lose, and the confirmed write wins.

**Test.** `TestAnUnansweredWriteUndoesNoneThatWasConfirmedSinceItsConnectionOpened` in `internal/httpd/server`.
