# go-reads-stay-on-a-dead-h2-connection: over HTTPS, a Go client never left a box that hung

**Found by** an independent check of the clients.

**Showed.** One host name led to every box. The box that a `Client` had reached was paused, and new connections went to another. Every `Get` failed after 33 s, for as long as it was watched, in 4 runs of 4. By HTTP/1.1 it took 1 s.

**Cause.** To give up a request of HTTP/2 ends only its stream, so every later try went by the same dead connection.

**Fix.** When a read or a listing tries again at a URL that was silent, it asks for that connection to take no more requests. The try after that connects afresh. The `Get` then took 3 s.
That needs no transport of the client's own, so it holds with `Config.HTTP` too. Unlike a ping's timeout, it breaks no other transfer on a connection that is only slow.

Reads whose deadlines ended before a second try still stayed. To act on a missed deadline [made reads fail with no fault](short-deadlines-burn-connections.md).
Now it starts one `OPTIONS` request in the background, which a box answers with no work. That fails over as a patient read would, and leaves a warm connection.

**Test.** `TestAReadLeavesAnHTTP2ConnectionThatHasGoneSilent`, `TestReadsWithShortDeadlinesLeaveAnHTTP2ConnectionThatHasGoneSilent` and `TestReadsWithShortDeadlinesLeaveASilentBox` in `client`. `TestARefusalCostsNoConnection` guards its limit.

**Cost.** A try that follows a silence may cost a handshake, and a missed deadline one small request.

**Attack** on the first fix. An independent check saw `TestAReadLeavesAnHTTP2ConnectionThatHasGoneSilent` fail with the fix undone, and the case that first showed the bug pass on real boxes, once. It tried no other fault.
A second check, of the part that has since been undone, saw `TestReadsWithShortDeadlinesLeaveAnHTTP2ConnectionThatHasGoneSilent` fail with its fix undone. At a real box, reads with deadlines of 200 ms and 1 s left a silent connection after two or three failures, where eight of eight had failed before.
It also found a bug that remembering missed deadlines caused. With no fault, a round trip of 200 ms and a deadline of 300 or 500 ms, every second read failed, where only the first had before. The read after a miss closed the warm connection, and the next had no time to make one.
