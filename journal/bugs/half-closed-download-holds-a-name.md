# half-closed-download-holds-a-name: a slow download between two writes held up the name's other writers

*The line that this was a bug of has gone, with its tests. [The fence](../write-fence.md#what-checks-it) replaced it.*

**Found by** an independent check of the fix for [pipelined-writes-are-overtaken](pipelined-writes-are-overtaken.md), which caused it.

**Showed.** A client sent a write, a `GET` of 30 MB and another write on one connection, closed its own side, and read slowly. Its
token's next write of that name, on a new connection, had no answer when it gave up after 45 s.

**Cause.** The connection kept its place among the name's writes until it had been read to its end, whatever it was doing.

**Fix.** A place lapses 20 s after the connection last wrote that name, which is the patience that any earlier write gets. Order
doesn't rest on the place: a write whose client has left is refused once a later one of its token has committed.

**Test.** `TestADownloadInABacklogHoldsANameOnlyForPatience` in `internal/api/writes`, and the random scenarios of
`TestWhateverClientsDoNoneWhoHasLeftUndoesALaterWrite`. On real boxes the write is confirmed after 20 s, and stays the newest.

**Cost.** The write still waits those 20 s. One that lies behind more than 20 s of other requests, even writes of other names, is
never a version if a later one has gone ahead.

**Attack.** Both tests fail without the fix. An independent check repeated the case once at a real box's S3 port and once under TLS. The write was confirmed after 20 s, and stayed the newest.
