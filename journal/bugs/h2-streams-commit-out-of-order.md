# h2-streams-commit-out-of-order: of writes sent together in HTTP/2, an earlier one ended as the newest

**Found by** an independent check of the ports.

**Showed.** A client sent three whole writes of a name in one packet, as three streams, and closed the connection. An earlier one ended as the newest
7 times of 20. With 1 ms between them, none did. None of the three had been confirmed.

**Cause.** Each stream has a goroutine of its own, and takes its place in line when that runs.

**Fix.** A stream is held back until those before it have reached their handlers, where they are dated, if it or the one before has a body.
And only a connection's very first stream is dated by its accepting.

**Test.** `TestUploadsThatComeTogetherAreDatedInTheOrderOfTheirStreams` in `internal/httpd/server`. On real boxes none of 40 is misordered.

**Cost.** A connection's uploads begin one after another, though they then run at once. This was not measured. The wait ends after 100 ms, so a box that starved for longer may still
misorder them. After a stream that net/http refuses itself, each upload waits those 100 ms until the connection is idle.

**Attack.** An independent check saw the test fail without the fix, and the case pass. With Go's client and 32 to 500 uploads at once, small and large, all of about 8,000 were confirmed, and no slower than before.
It found that the fix stalls a connection (unbegun-stream-stalls-a-connections-uploads). After one stream that net/http refused, 120 uploads a second became 10. When half of 250 workers gave up for a second,
the slowest of the others took two or three times as long as before, and in one run of ten 134 had no answer in 40 s.
