# unbegun-stream-stalls-a-connections-uploads: one HTTP/2 stream that reached no handler held up every later upload

*The line that this was a bug of has gone, with its tests. [The fence](../write-fence.md#what-checks-it) replaced it.*

**Found by** an independent check of the fix for [h2-streams-commit-out-of-order](h2-streams-commit-out-of-order.md), which caused it.

**Showed.** With Go's own client and no fault, one request that net/http refuses itself took its connection from 120 uploads a second to 10, for good.
Cancelled uploads on a full connection slowed the others, and once 134 had no answer in 40 s.

**Cause.** The connection's reader waited up to 100 ms at each upload for the earlier streams to reach handlers. One that never does
is forgotten only when the connection is idle.

**Fix.** The patience is the connection's, and not each stream's. It has 250 ms in all, and earns that again in 5 s. So whatever becomes of its
streams, it waits for at most 250 ms and a twentieth of any stretch of time.

**Test.** `TestAStreamThatReachesNoHandlerDoesNotHoldUpEachLaterUpload` and `TestAnOldConnectionStillWaitsForEachStreamThatSoonReachesAHandler`
in `internal/httpd/express`. On real boxes the rate stays at about 190 a second, and beside cancelled uploads the slowest took 0.8 s.

**Cost.** Such a stream stops its connection once for 250 ms. A connection that has spent its patience may misorder uploads that come together, so the first bug is partly open again.

**Attack.** An independent check saw the first test fail without the fix, and this case and the first bug's pass on real boxes. Bursts of 90 uploads whose client left kept their order for all of 270 names,
on new connections and after 1,200 uploads, and with up to three busy loops to a core.
