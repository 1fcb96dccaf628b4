# dead-holder-never-replaced-above-90-percent: with the other disks over 90% full, a dead holder was never replaced

**Found by** an independent check.

**Showed.** Three boxes had 91 of 100 MB, and a fourth died. Its 30 versions of 3 KB still had two copies after 150 s, while a new publish of 3 MB got 201.

**Cause.** A stand-in for a silent holder stopped at 90%, to leave publishes room. That held for as long as the holder was silent and not revoked.

**Fix.** That limit holds for the first 20 s of a repair, so that an emptier box is still preferred. It is then 99%, if all that is short would take under 1% of the disks. That for making a floor from a demand copy is 99%.
At first there was no such condition, which caused [stand-ins-take-the-last-copies-room](stand-ins-take-the-last-copies-room.md).

**Open.** A dead box that held more is still replaced only up to 90%, even if the rest would fit, until it is revoked or a version is down to one copy. That file has what was tried.
To know that the rest would fit, a holder would need every other holder's backlog and every disk's free room. To guess wrong leaves last copies with no room, which is worse than a version on two boxes.

**Test.** `TestADeadHolderIsReplacedThoughEveryDiskIsNearlyFull` in `internal/custody/repair` fails without the fix. `TestADeadHolderOfMuchIsReplacedThoughEveryDiskIsNearlyFull` is expected to fail.

**Cost.** In a nearly full network, a long silence can now take room that publishes would have had, until the silent box returns. The last 1% is still kept for copies that are known to be lost,
and the small side of a cut still stops at half full.

**Attack.** An independent check found that the fix caused a new bug, *stand-ins-take-the-last-copies-room*. Seven real boxes were 87% full, and one died. Third copies took every disk to 99%, which is also the limit for a last copy.
After a second death, 8 to 37 of 406 versions stayed on one box, in four runs of five. With the fix undone, and on bfbcca63, every such version had a second copy within 45 s.
The first case now ends 69 s after the death, against 41 s with room to spare. With three empty boxes at hand no full one went past 92%. The test fails without the fix.
