# stand-ins-take-the-last-copies-room: third copies used up the room that was kept for last ones

**Found by** an independent check of the fix for [dead-holder-never-replaced-above-90-percent](dead-holder-never-replaced-above-90-percent.md), which caused it.

**Showed.** Seven boxes were 87% full. One died, and the rest filled to 99%. Another died 110 s later, and 8 of 406 versions stayed on one box.

**Cause.** After 20 s a version with two copies had the same ceiling as one with a single copy.

**Fix.** The room above 90% is the last copies' again. Third copies may use it only if all that is short would take under 1% of the disks, as the asker estimates from its own backlog.
In two runs on real boxes, 78 and 70 versions fell to one copy. All but one had two within 45 s. That one was on the only box that still had room.

Two softer rules were tried first, with the same script. A fixed ceiling of 96% left 19 versions on one box. One of 99% less the asker's backlog left 25, in a run whose second box had unusually many:
holders with little to repair had filled a disk to 98%. A repair that fills the reserve and doesn't finish does more harm than good, and no holder knows the others' backlogs.

The asker at first measured its backlog against its own disk, so a large box filled small ones, as the attack below found. It now measures it against the disk of each box that it asks.

**Test.** `TestThirdCopiesLeaveRoomForLastOnes` in `internal/custody/repair` fails without the fix, and with 96%. `TestHoldersWithLargeDisksLeaveSmallOnesRoomForLastCopies` filled a small disk to 99% while the asker's own was the measure.

**Cost.** The earlier bug is open again for a dead box that held much. Third copies may still take about 1% of the disks from the reserve: they took four places in that second run. And it can run out, as it always could: a last copy never displaces another version's third.

**Attack.** An independent check killed two of seven nearly full real boxes, 110 s apart, after one other's disk had been enlarged. With that at 500 MB, third copies stopped at 92%, and all 27 last copies had a second within 45 s.
With it at 8,000 MB, third copies took four disks of 50 MB to 96% or more, since an asker measures its backlog against its own disk. No version was left on one box in that run. The test fails without the fix, and passed 30 runs with the race detector.
With the recipient's disk as the measure, a 10 MB box among real ones of 8,000 MB stopped at 89%, against 98% before. So did one that had joined as large and was restarted small. That test fails without the change.
