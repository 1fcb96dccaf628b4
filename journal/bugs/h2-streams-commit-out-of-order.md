# h2-streams-commit-out-of-order: of writes sent together in HTTP/2, an earlier one ended as the newest

**Found by** an independent check of the ports.

**Showed.** A client sent three whole writes of a name in one packet, as three streams, and closed the connection. An earlier one ended as the newest
7 times of 20. With 1 ms between them, none did. None of the three had been confirmed.

**Cause.** Each stream has a goroutine of its own, and takes its place in line when that runs.

**Fix.** Streams are no longer held back. Under [the fence](../write-fence.md), one whose client has left is refused, and those that are awaited together are concurrent.

**Test.** `TestAStreamTakesEffectOnlyIfItsClientIsWaiting` in `internal/httpd/server`.
