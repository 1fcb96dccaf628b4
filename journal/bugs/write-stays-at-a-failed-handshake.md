# write-stays-at-a-failed-handshake: a Go write whose TLS handshake fails is called unsure, and tries no other box

**Found by** an independent check of the fix for [go-write-in-doubt-leaves-a-paused-box](go-write-in-doubt-leaves-a-paused-box.md), which did not cause it.

**Showed.** A `Client` had two real boxes, by HTTPS. Each write was of a new name, with no read between. Nothing was sent, yet each gave `ErrUnsure`, and none tried the second box:
3 of 3 when the first was dead behind a proxy that closed the connection, 2 of 2 when it had restarted without TLS, and 2 of 2 when it was paused and the deadline was longer than net/http's 10 s for a handshake.

**Cause.** `write` moves on only after a failed dial or a bad certificate, and `sendWrite` notes a box only if the context has ended. Each false doubt also holds its name to that box.

**Fix.** A write that never had a connection is not in doubt, whatever the error, and moves on. After a failed handshake it is refused instead, if another of its name is in doubt or under way at that box.

**Test.** `TestAWriteLeavesABoxThatClosesItsHandshakes` and `TestAWriteDoesNotLeaveAFailedHandshakeWhileAnotherOfItsNameIsAtThatBox` in `client`.

**Cost.** None. A `Client` with `Config.HTTP` gains nothing.
