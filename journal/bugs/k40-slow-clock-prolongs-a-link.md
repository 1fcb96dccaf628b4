# k40-slow-clock-prolongs-a-link: a box that boots in a cut with a slow clock honours expired links

**Found by** an independent reading of the limits.

**Showed.** By reading. It lasts until the box reaches any trusted one.

**Cause.** After a reboot, only the box's own clock says how long it was off.

**Open. For a box that is alone, no fix keeps both promises.** Take a box that was off for a minute with a right clock, and one that was off for an hour with a clock that lost 59 minutes. In a cut their disks, clocks and messages are the same.
The first must honour a link with half an hour left, and the second must refuse it. A clock that is behind the box's last date is known to be wrong, and gets 503. [Other sources of the date](../date-through-a-restart.md) were weighed.
A certificate that was revoked meanwhile is the same: nothing that reaches the box shows it.

**Narrowed** by [an independent check](../refuting-the-limits.md). A rebooted box asks its ordinary site-mates too, and gives 503 to a link that has expired by the latest of their dates.
That date is neither stored nor passed on. A liar prolongs nothing, and only spoils reads in its own site, as it always could.

**To try.** A machine with no hardware clock, or a dead one, can know that its clock stood still. Compare `/sys/class/rtc/rtc0/since_epoch` with the last date, and ask `adjtimex` whether the clock has
been set since. If neither vouches for it, give 503. Virtual machines and containers may show neither, so try those first.

**Test.** `TestAMachineThatBootsWithASlowClockEndsLinksByAnOrdinarySiteMatesDate` passes. `TestAClockThatStoodStillWhileItsMachineWasOffProlongsNoLink` in `internal/ledger` is expected to fail.

**Cost.** For its first minute, a box that has no date polls one more site-mate in each round.
