# h2-streams-commit-out-of-order: of writes sent together in HTTP/2, an earlier one ended as the newest

**Found by** an independent check of the ports.

**Showed.** A client sent three whole writes of a name in one packet, as three streams, and closed the connection. An earlier one ended as the newest
7 times of 20. With 1 ms between them, none did. None of the three had been confirmed.

**Cause.** Each stream has a goroutine of its own, and takes its place in line when that runs.

**Fix.** A stream is held back until those before it have reached their handlers, where they are dated, if it or the one before has a body.
And only a connection's very first stream is dated by its accepting.

**Open.** The wait is bounded for each connection, since without that it [stalled ordinary clients](unbegun-stream-stalls-a-connections-uploads.md). So uploads that come together
may still be misordered on a box that starves, on a connection with more streams than net/http runs at once, or after a stream that reached no handler.
An exact order needs net/http to tell a handler its stream's number. `TestKnownIssueAConnectionThatHasSpentItsPatienceKeepsNoOrder` in `internal/httpd/express` shows it.

**Test.** `TestUploadsThatComeTogetherAreDatedInTheOrderOfTheirStreams` in `internal/httpd/server`. On real boxes none of 40 is misordered.

**Cost.** A connection's uploads begin one after another, though they then run at once. This was not measured.

**Attack.** An independent check saw the test fail without the fix, and the case pass. With Go's client and 32 to 500 uploads at once, small and large, all of about 8,000 were confirmed, and no slower than before.
It found that the fix stalls a connection (unbegun-stream-stalls-a-connections-uploads). After one stream that net/http refused, 120 uploads a second became 10. When half of 250 workers gave up for a second,
the slowest of the others took two or three times as long as before, and in one run of ten 134 had no answer in 40 s.
