# k40-slow-clock-prolongs-a-link: a box that boots in a cut with a slow clock honours expired links

**Found by** an independent reading of the limits.

**Showed.** By reading. It lasts until the box reaches any trusted one.

**Cause.** After a reboot, only the box's own clock says how long it was off.

**The limit. For a box that is alone, no fix keeps both promises.** Take a box that was off for a minute with a right clock, and one that was off for an hour with a clock that lost 59 minutes. In a cut their disks, clocks and messages are the same.
The first must honour a link with half an hour left, and the second must refuse it. A clock that is behind the box's last date is known to be wrong, and gets 503. [Other sources of the date](../date-through-a-restart.md) were weighed.
A certificate that was revoked meanwhile is the same: nothing that reaches the box shows it.

**Narrowed** by [an independent check](../refuting-the-limits.md). A rebooted box asks its ordinary site-mates too, and gives 503 to a link that has expired by the latest of their dates.
That date is neither stored nor passed on. A liar prolongs nothing, and only spoils reads in its own site, as it always could.

**Narrowed again.** A machine with no hardware clock, or a flat one, now knows that. It gives 503 to every link until NTP has set its clock, or a trusted box has given it the date. It goes by
`/sys/class/rtc`, the signs of a hypervisor, and `adjtimex`. Where the kernel shows nothing, the clock is believed. This was tried only on made-up files, and on one virtual machine.

**And again,** by a second check. The two machines above differ if the clock was slow *before* the stop, since the box measured that. Going by the last error had been rejected, because a fast
clock that is put right would then prolong links. But only slowness need be kept, and only to refuse. It is synced in `date.slow`, and a clock that is right writes nothing.
What stands is time that is lost after the box last had the date.

**Test.** `TestAMachineThatBootsWithASlowClockEndsLinksByAnOrdinarySiteMatesDate`, `TestAClockThatStoodStillWhileItsMachineWasOffProlongsNoLink` and `TestAMachineLacksAClockOnlyIfItsKernelShowsThat` pass.
So do `TestAClockThatWasKnownToBeSlowProlongsNoLinkAfterARebootInACut`, where links had lasted 2 minutes too long, and `TestAMachineWithARightClockHonoursAGoodLinkAfterARebootInACut`.
The limit is **open**, and `TestKnownIssueAHardwareClockThatLostTimeWhileItsMachineWasOffProlongsNoLink` is expected to fail.

**Cost.** For its first minute, a box that has no date polls one more site-mate in each round. A machine with no clock that reboots in a cut serves no link.
One whose slow clock was set just then gives 503 to links that end within that error and 30 s.
