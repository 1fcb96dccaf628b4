# reset-streams-of-one-name-have-no-order: of abandoned HTTP/2 writes that opened together, the last may be dropped

**Found by** an independent check of [the fence](../write-fence.md) with real tools.

**Showed.** ffmpeg behind nghttpx, which resets each stream when ffmpeg closes, got 0 of 6 segments in. 0.1.0 took all 6.

**Cause.** `net/http` starts a goroutine for each stream, and tells it nothing of the stream's number. So the fence refused every abandoned stream.

**Fix.** The box [reads the frames itself](../front-door.md), so each stream has the fence and the place of its own opening.
Before that, streams that waited for their handlers together shared them, and of those with one name the first to commit stood.

**Test.** `TestTheLastOfResetStreamsThatOpenTogetherTakesEffect`, `TestTheLastOfSomeResetStreamsTakesEffect` and
`TestAResetStreamUndoesNoWriteElsewhereThoughItsConnectionIsSeenWaitingAfterwards` in `internal/httpd/server`.

**Cost.** A reading of the clock for each stream.
