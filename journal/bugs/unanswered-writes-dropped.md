# unanswered-writes-dropped: whole writes that only waited their turn were dropped

**Found by** an independent tester of the clients and connectors.

**Showed.** With no fault, a client sent 300 whole PUTs of one name and waited for no answer. 251 took effect. So did 753 of
900, and 556 of 600 at 25 a second. Order held, and the last one sent was the newest.

**Cause.** Such writes commit one at a time, about 12 a second on three sites. A write that had waited 20 s overtook every
earlier one, whether that had stalled or was only in line. Nor could it have waited much longer, since its ticket was
running.

**Fix.** Patience is now only for a write that is still being read or saved. The end of a body is held back until 16 writes
or fewer stand before it, so its ticket is taken near its turn.

At first the oldest were still dropped, once a later one had waited 90 s or the port was crowded. That
[lost whole writes for ones that never came](given-up-writes-drop-their-tokens-newest.md). Now none is dropped: a write
waits [parked](publish-flood.md), for as long as its turn takes.

**Open.** No fix is possible for writes that keep coming faster than they commit. The client waits for nothing, so it can't
be slowed, and a box is finite. Once a token has about 4,000 waiting (1,600 at the S3 port; fewer under TLS, and in HTTP/2),
its next is refused, and the client doesn't hear that. Those that were taken in all take effect, in order.

**Test.** `TestWholeWritesThatOnlyWaitTheirTurnAllTakeEffect` and `TestWholeWritesAllTakeEffectHoweverLongTheirLine` in
`internal/api/writes`, and `TestKnownIssueAWriteThatFindsTheLineFullIsRefusedUnheard` for what is left. The case prints
"all took effect, in order" for 900.

**Cost.** A name's newest write shows only when all before it have committed, which is over five minutes for the longest
line. A burst that overfills the line loses its newest, where a shorter one used to lose its oldest.

**Attack.** An independent tester sent real boxes 300 writes of 300 KB and 200 of 1.5 MB, and all took effect in order. But
about 118 of 400 chunked writes were dropped after 20 s when a `DELETE` or a short `PUT` followed them, since a write that
waits to be let in counts as still working. And at the S3 port a burst of 401 lost its newest 12, as it did before the fix.
[Those have a file of their own.](unanswered-writes-still-dropped.md)

**Attack.** An independent tester of the parking had bursts of 900 and 1,200 take effect in order. With over 1,000 parked, writes of 600 KB [stood
still for two minutes, and 58 or 59 of 100 were dropped](parked-writes-deadlock-and-are-dropped.md), which the parking caused. And of three writes
sent ahead on one connection and a fourth on the next, the third ended as the newest, five times of five, as it did before.
