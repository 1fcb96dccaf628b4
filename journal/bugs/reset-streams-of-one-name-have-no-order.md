# reset-streams-of-one-name-have-no-order: of abandoned HTTP/2 writes that opened together, the last may be dropped

**Found by** an independent check of [the fence](../write-fence.md) with real tools.

**Showed.** ffmpeg behind nghttpx, which resets each stream when ffmpeg closes, got 0 of 6 segments in. 0.1.0 took all 6.

**Cause.** `net/http` starts a goroutine for each stream, and tells it nothing of the stream's number. So the fence refused every abandoned stream.

**Fix.** A stream has the time and the fence of its opening, which the connection's reader notes. Those that wait for their handlers together share them.
A first try refused all that shared: a segment and its playlist often do, and 2 and 5 of 6 segments came in. Now only streams of one name compete, and all 6 do, with the last playlist.
That fix first counted waiting streams with the memory's accounts, which forget them when the connection is idle. An independent check held a reset stream's handler back, and it
took a later stream's fence and undid an answered write. Openings now have a count of their own, which nothing clears (`TestAStreamWhoseHandlerStartsLateKeepsItsOpening`).

**Open.** Of abandoned streams of one name that opened together, as at a box that was paused, the first to commit stands. None undoes a write that was answered, or another box's.
A server that reads the frames itself would have their order.

**Test.** `TestTheLastOfSomeResetStreamsTakesEffect` and `TestAResetStreamUndoesNoWriteElsewhereThoughItsConnectionIsSeenWaitingAfterwards` in `internal/httpd/server`.
`TestKnownIssueTheLastOfResetStreamsThatOpenTogetherTakesEffect` is expected to fail.

**Cost.** A reading of the clock for each burst of streams.
