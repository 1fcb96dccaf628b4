# pipelined-writes-are-overtaken: writes that lay behind others on a connection replaced a later one

**Found by** an independent tester of the ports.

**Showed.** With no fault, a client sent three whole writes of a name on one connection and closed it. 50 ms later it sent a
fourth on a new one. The third ended as the newest, for five names of five.

**Cause.** The box sees a connection's requests one at a time, and dated each when it came to it. So the new connection's
write stood earlier in the line.

**Fix.** Once a write ends on a connection whose client has left, the rest of that connection is dated by its last bytes. It
also reserves a place among the writes of the last 16 names that it wrote, until it has been read to its end. Its token's later
writes wait for that place. And a port remembers its last 16,384 commits, so a write of such a backlog never commits on top of
a later one of its token.

**Open.** The last write sent now ends as the newest, but an earlier one may never become a version, and its client doesn't hear
that. This is so if its name first comes up deep in the backlog, where the box can't see it, or [only after 20 s of other requests](half-closed-download-holds-a-name.md), or if a later write that was already
let in has waited 20 s: of 400 on one connection and one on the next, 118 became versions. The box would have to read the whole backlog ahead, or have every write wait for every closed connection
of its token, whatever the name. Neither was tried.

**Test.** `TestWritesThatLieBehindOthersOnAConnectionGoBeforeThoseOfTheNext` and the others in
`internal/api/writes/backlog_test.go`, and `TestKnownIssueAWriteDeepInABacklogGivesWayToALaterOne` for what is left. The
tester's script now prints "in order".

**Cost.** A system call for each write, and up to 3 MB for each port. The kernel dates a connection's last bytes only to about
10 ms, so a write on another connection within that time counts as the later. Only Linux says when they came, so elsewhere
nothing has changed.

**Attack.** On real boxes an independent check sent up to ten writes, of up to 2.7 MB in all, on one connection, at the S3 port and under TLS. None of 48 later ones was replaced. Nor was any of 80 that followed
a write that had been left as its box was cut off, or the others paused. It found three older siblings. A confirmed write on a connection that had been opened ahead of time was replaced 8 times of 8 (preopened-connection-loses-a-confirmed-write).
Three HTTP/2 streams that were sent together ended out of order 7 times of 20 (h2-streams-commit-out-of-order). And a TLS 1.3 client that closes with its session ticket unread can lose its request in its own kernel (tls13-ticket-drops-an-unawaited-write).
