# recovered-box-leads-alone: after a forced recovery, one old disk forked the ledger

**Found by** the independent reviews of `903b918`.

**Showed.** A machine was put back from an image that was taken just after `recover --force`. It led alone in a cut, said 404 for
an acknowledged name, and went on doing so after the heal.

**Cause.** In every epoch but the first, an only voter asked nobody before it led, at any start.

**Fix.** The operator's word covers one start. `recover` leaves a mark among the credentials, which holds its own inode, time of
birth and the machine's boot, and which the next start removes. At any other start the only voter waits until some box in another
site has shown how far it has got. If that is further, it does not lead: see [restored-voters-fork](restored-voters-fork.md).

**Test.** `TestACopyOfARecoveredDiskDoesNotLeadAlone` in `internal/ledger`, and
`TestARecoveredBoxLeadsAloneAgainButACopyOfItsDiskOnlyIfItIsVouchedFor` in `internal/box`, which fail without the fix. The case prints "it
waited, and caught up".

**Cost.** A recovered box that is restarted while it is still the only voter, with no other site in reach, waits. It could not
have taken a publish there anyway.

**Attack.** An independent check played 120 random aftermaths of a forced recovery in simulated time: lost voters that ran on or came back,
old and empty disks, and restarts of the recovered box and of all. Every box followed the new epoch, and none was taken for a rival. The
guide now says what to do if the recovered box restarts when no other site is left.

**Since.** A recovered box [takes no write until it has seated three](../three-to-five-voters.md), and a copy of its disk does not lead: `TestACopyOfARecoveredDiskDoesNotLeadBoxesThatAreAsOld`.
