# unanswered-writes-dropped: whole writes that only waited their turn were dropped

**Found by** an independent tester of the clients and connectors.

**Showed.** With no fault, a client sent 300 whole PUTs of one name and waited for no answer. 251 took effect. So did 753 of
900, and 556 of 600 at 25 a second. Order held, and the last one sent was the newest.

**Cause.** Such writes commit one at a time, about 12 a second on three sites. A write that had waited 20 s overtook every
earlier one, whether that had stalled or was only in line. Nor could it have waited much longer, since its ticket was
running.

**Fix.** There is no line: under [the fence](../write-fence.md) the last write takes effect, and those that it overtakes are no versions. The last of 1,500 was the newest in 1.5 s. A client that overfills the port's uploads is still refused unheard, which is [a limit](../../docs/reference/writing.md#limits).

**Test.** `TestTheLastOfABurstOfUnansweredWritesIsTheNewest` in `internal/httpd/server`.
