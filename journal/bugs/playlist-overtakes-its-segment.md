# playlist-overtakes-its-segment: a playlist was published before its segment

**Found by** an independent tester of the ports.

**Showed.** With ffmpeg, 11 of 39 segments came after their playlist, and the player got 404.

**Cause.** Requests were ordered by when their goroutines began.

**Fix.** A request that came with its connection goes by the accepting of that. A playlist also waits for any segment whose bytes have all come, and a pause can't use up its wait for them to reach their handlers.

**Test.** `TestAPlaylistWaitsForASegmentWhoseHandlerBeganAfterItsOwn` in `internal/api/writes`.

**Cost.** A playlist may wait for one commit that it does not list.
