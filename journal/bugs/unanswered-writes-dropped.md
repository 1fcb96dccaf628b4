# unanswered-writes-dropped: whole writes that only waited their turn were dropped

**Found by** an independent tester of the clients and connectors.

**Showed.** With no fault, a client sent 300 whole PUTs of one name and waited for no answer. 251 took effect. So did 753 of
900, and 556 of 600 at 25 a second. Order held, and the last one sent was the newest.

**Cause.** Such writes commit one at a time, about 12 a second on three sites. A write that had waited 20 s overtook every
earlier one, whether that had stalled or was only in line. Nor could it have waited much longer, since its ticket was
running.

**Fix.** Patience is now only for a write that is still being read or saved. The end of a body is held back until 16 writes
or fewer stand before it, so its ticket is taken near its turn.

**Open.** Writes that keep coming faster than they commit must be dropped in the end: the client waits for nothing, so it
can't be slowed, and the box's memory is finite. The oldest go, so that the newest is not refused: once a later one has
waited 90 s, or 20 s if its token has three quarters of its places at the port, or at once if it has them all.

**Test.** `TestWholeWritesThatOnlyWaitTheirTurnAllTakeEffect` in `internal/api/writes`, which fails without the fix, and
`TestKnownIssueALineThatIsTooLongDropsSupersededWrites` for what is left. The case prints "all took effect, in order" for
300, for 900, and for 600 at 25 a second.

**Cost.** Behind such a line, a name's newest write may take 90 s to show, where it took 20.

**Attack.** An independent tester sent real boxes 300 writes of 300 KB and 200 of 1.5 MB, and all took effect in order. But
about 118 of 400 chunked writes were dropped after 20 s when a `DELETE` or a short `PUT` followed them, since a write that
waits to be let in counts as still working. And at the S3 port a burst of 401 lost its newest 12, as it did before the fix.
[Those have a file of their own.](unanswered-writes-still-dropped.md)
