# write-behind-a-download-replaces-a-later-one: a write that lay behind a read replaced a later, confirmed one

*The line that this was a bug of has gone, with its tests. [The fence](../write-fence.md#what-checks-it) replaced it.*

**Found by** asking what else [pipelined-writes-are-overtaken](pipelined-writes-are-overtaken.md) had missed.

**Showed.** With no fault, a client sent a `GET` of 30 MB and a write on one connection, and closed its own side. A write of that name on a
new connection was confirmed. When the download had been read, the first write replaced it, ten times of ten.

**Cause.** A closed connection's requests were dated by its last bytes only once a write had ended on it.

**Fix.** They are also so dated when a write that is not its connection's first finds its client gone, and its last bytes over 10 ms
old. The package now states its one rule of safety, and keeps that apart from the waiting: a write whose client has left never commits
after a later one of its name and token. Random scenarios check that rule, that a name's last write takes effect, and that nobody waits for ever.

They found a loss in this fix's first draft: a write could be dated before its own connection's earlier one, and be refused for it. So a
connection's dates never go back. And a look at an earlier write's socket was good for 100 ms, so a later one could miss its leaving and
commit beside it. Before a commit, a look now counts only if it was taken after the later write came.

**Test.** `TestAWriteBehindADownloadDoesNotReplaceALaterOne`, `TestAWriteBehindADownloadIsNotOutdatedByItsOwnConnectionsEarlierOne`,
`TestAClientThatLeavesWhileItsWriteCommitsIsSeenByItsNext` and `TestWhateverClientsDoNoneWhoHasLeftUndoesALaterWrite` in
`internal/api/writes`. The last plays 300 scenarios, or as many as `-seeds` says. On real boxes none of ten is replaced.

**Cost.** A small record for each HTTP/1.1 connection that has written. The write behind the download is never a version if a later one
has committed. Writes on two connections within about 10 ms may be taken in either order, if one lay behind another request.

**Attack.** Three of the four tests fail without the fix; the other guards against its first draft. An independent check repeated the case on real boxes at the web port, at the S3 port and
under TLS, and none of 24 was replaced. The fix caused a new loss, backdated-write-is-refused-for-an-earlier-confirmed-one: where a write commits in under 10 ms, one that was sent just after its answer, on
a kept connection that was then closed, was dropped if the box was paused for 50 ms. That was 20 of 20 after a `DELETE`, in each of two runs, and none before.
