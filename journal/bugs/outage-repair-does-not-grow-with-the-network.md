# outage-repair-does-not-grow-with-the-network: 25 copysets a second, however many boxes

**Found by** an independent reading of [a run among 4,000 boxes](../what-the-second-run-broke.md).

**Showed.** Over 70% of the versions with a holder behind a cut got no stand-in before it healed.

**Cause.** In an outage the whole network had one rate, for three minutes.

**Fix.** The rate is that for every 200 boxes that answer, so each box's share stays what it is among 200.

**Test.** `TestTheRateOfRepairInAnOutageGrowsWithTheBoxesThatAnswer` in `internal/custody/repair`.

**Cost.** A large cut that heals has more to undo. That was not measured at size.

**Open.** A planner's pass records at most 256 copysets, and then rests 50 µs for each that there is. Among 100,000 that allows about 50 a second, so no deadline is promised at size.
