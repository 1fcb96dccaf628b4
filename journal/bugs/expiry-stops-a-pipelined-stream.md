# expiry-stops-a-pipelined-stream: a stream's new segments were refused once its first had expired

**Found by** an independent tester of the gate. The fix for [abandoned-put-brings-back-an-expired-name](abandoned-put-brings-back-an-expired-name.md) caused it.

**Showed.** 21 of 50 segments that were sent back to back on one connection got 503, with no fault.

**Cause.** Such a client is never seen waiting, so its fence never rose, and the bucket's last forgotten write passed it.

**Fix.** For a name that has no record, the fence is where the connection was last seen open, unless an outage has held the write up.

**Test.** `TestANewNameFromAClientThatNeverStopsSendingHasARecentFence` in `internal/api/writes`.

**Cost.** A write whose client's leaving lies behind its own unread requests for a whole expiry can still bring a forgotten name back.
