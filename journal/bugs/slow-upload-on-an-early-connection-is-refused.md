# slow-upload-on-an-early-connection-is-refused: a slow upload got 503 for a write that was sent before it

*The line that this was a bug of has gone, with its tests. [The fence](../write-fence.md#what-checks-it) replaced it.*

**Found by** an independent check of the fix for [preopened-connection-loses-a-confirmed-write](preopened-connection-loses-a-confirmed-write.md).

**Showed.** A client opened a connection, sent a write on another, and closed that. Then it began a 24 s upload of the name on the first. That was
refused as overtaken, 3 times of 3. The random scenarios had found this too, and had wrongly been given an excuse for it.

**Cause.** The upload stands in line by its connection's accepting. So the other write took it for an earlier one that had stalled, and ended it.

**Fix.** A stalled write is passed, and not ended, if its connection was opened early, its client is waiting, and it may have been sent later. It is still refused if that client leaves.

**Test.** `TestASlowUploadOnAConnectionThatWasOpenedEarlyIsNotRefusedForOneSentBefore` in `internal/api/writes`. The excuse is gone from
`TestNorDoesOneWithConnectionsOpenedEarlyAndNamesInBodies`, which passes 5,000 seeds.

**Cost.** If the two were sent within about 20 ms, the slow one may in truth be the earlier. It is confirmed, and ends as the newest.

**Attack.** An independent check saw the test fail without the fix, and the case pass on real boxes. It then had 39 such uploads end just as the 1 or 12 writes before them lost patience.
Each was confirmed, and stayed the newest. The random scenarios are stricter than they were.
