# go-reads-stay-on-a-dead-h2-connection: over HTTPS, a Go client never left a box that hung

**Found by** an independent check of the clients.

**Showed.** One host name led to every box. The box that a `Client` had reached was paused, and new connections went to another. Every `Get` failed after 33 s, for as long as it was watched, in 4 runs of 4. By HTTP/1.1 it took 1 s.

**Cause.** To give up a request of HTTP/2 ends only its stream, so every later try went by the same dead connection.

**Fix.** When a read or a listing tries again at a URL that was silent, it asks for that connection to take no more requests. The try after that connects afresh. The `Get` then took 3 s.
That needs no transport of the client's own, so it holds with `Config.HTTP` too. Unlike a ping's timeout, it breaks no other transfer on a connection that is only slow.

**Open.** That is remembered only within one read, so reads whose deadlines all end before a second try begins, as those of 1 s do, stay on the silent connection.
To remember missed deadlines from one read to the next was tried. It [made reads fail with no fault](short-deadlines-burn-connections.md), and was undone.

**Test.** `TestAReadLeavesAnHTTP2ConnectionThatHasGoneSilent` in `client` fails without the fix. `TestARefusalCostsNoConnection` guards its limit.
`TestReadsWithShortDeadlinesLeaveAnHTTP2ConnectionThatHasGoneSilent` is expected to fail.

**Cost.** A try that follows a silence may cost a handshake, as it always has by HTTP/1.1.

**Attack.** An independent check saw `TestAReadLeavesAnHTTP2ConnectionThatHasGoneSilent` fail with the fix undone, and the case that first showed the bug pass on real boxes, once. It tried no other fault.
A second check, of the part that has since been undone, saw `TestReadsWithShortDeadlinesLeaveAnHTTP2ConnectionThatHasGoneSilent` fail with its fix undone. At a real box, reads with deadlines of 200 ms and 1 s left a silent connection after two or three failures, where eight of eight had failed before.
It also found a bug that remembering missed deadlines caused. With no fault, a round trip of 200 ms and a deadline of 300 or 500 ms, every second read failed, where only the first had before. The read after a miss closed the warm connection, and the next had no time to make one.
