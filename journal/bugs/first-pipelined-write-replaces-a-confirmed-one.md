# first-pipelined-write-replaces-a-confirmed-one: the first write on a closed connection replaced a later, confirmed one

*The line that this was a bug of has gone, with its tests. [The fence](../write-fence.md#what-checks-it) replaced it.*

**Found by** an independent check of the fix for [pipelined-writes-are-overtaken](pipelined-writes-are-overtaken.md).

**Showed.** With no fault, a client sent three writes of a name on one connection and closed it. A fourth, on a new connection,
was confirmed. Then the first committed, and stayed the newest: 30 times of 30 if it had 900 KB, and 6 of 30 if it had 20 KB.

**Cause.** The socket was asked whether the client had left only for a write that had been kept waiting. For the others that was
left to the request's context, which net/http doesn't end while another request lies before the connection's end.

**Fix.** The socket is asked for every write.

**Test.** `TestTheFirstWriteOfABacklogDoesNotReplaceALaterOne` in `internal/api/writes`. On real boxes, none of 90 is replaced.

**Cost.** Two more system calls for each write, and up to ten a second for one that has rivals.

**Attack.** The test fails without the fix. An independent check repeated the case on real boxes at the web port, at the S3 port and under TLS, and none of 24 was replaced.
But such a write now replaces a later one that was confirmed at the box's other port, 7 or 8 times of 8, and none before this fix and the next. In both builds it brings back a key that
`DeleteObjects` has deleted (both are left-write-undoes-a-bulk-delete-or-the-other-port).
