# claimed-demand-draws-the-floor: three stolen boxes could draw all three copies of any version, by claiming readers

**Found by** the developer of the fix for [holder-sponsors-accomplices](holder-sponsors-accomplices.md), in attacking it.

**Showed.** In simulated time. Three ordinary boxes each claimed steady demand of a different holder, and each holder handed its copy on. Stolen, they could then have thrown all three away. No box had to fail.

**Cause.** Nothing can check a claim, and every floor copy followed one.

**Fix.** Only one of a version's copies follows ordinary boxes' demand: that of the last name, the *rover*. Whoever takes it is then the rover, so the other two never move for a claim.
An ordinary box tells the rover of its demand, as well as the nearest copy.

At first the rover was always the last name. So when an honest holder was drained, evened out or revoked, its successor could be drawn in its turn, and thieves gained a copy for each such change.
The record now marks the rover, which keeps the mark for as long as it is named. It then leaves it to all its juniors, of which the newest is the rover.
A trusted rover has no juniors, and passes the mark to whomever it sponsors. If nobody inherits it, the drawn copy has gone, and the third name has it again.
Who sponsored whom was not enough by itself, since a move leaves no junior behind.

A stolen rover could also fall silent, and have its stand-in drawn. [The two now count as one](dead-name-pins-the-floor.md).

**Test.** `TestOrdinaryBoxesDrawOnlyOneOfAVersionsFloorCopies` in `internal/read/delivery` fails without the fix.
`TestDemandDrawsTheRoverThoughAnotherFloorCopyIsNearer` shows that demand still draws a copy. `TestOrdinaryBoxesDrawNoSecondFloorCopyAfterAHolderIsReplaced` fails without the mark,
and `TestOnlyWhoeverTakesOverFromTheLastNameMayBeDrawn` in `internal/ledger/catalog` has its rules.

**Cost.** None where every box is trusted. Otherwise two distant crowds share one moving floor copy, where each could have had its own, and it moves only for a clear majority of both. Their clones are as before.
A claim may be two notices, and one more for each stand-in. A holder on an earlier build still follows any claim.
A record that has been renamed has one more field, which has no say in who is named. It is [the leader's word](upgrade-splits-the-rover.md).

**Attack.** An independent tester read steadily at honest ordinary boxes, with `--idle-after 10s`. Demand from one site drew a floor copy within 14 s, 36 times of 36, and equal demand from two sites drew none. None of 15 versions whose dead holder had not been revoked drew one in 90 s, which misses the contract's 60 s; with it revoked, all did. That [has been fixed](dead-name-pins-the-floor.md).
A later check read the marks' rules, and found no way for thieves to draw a second copy. `TestOrdinaryBoxesDrawNoSecondFloorCopyAfterAHolderIsReplaced` now fails where it skipped, and builds its record by the ledger's own rules, so it is stricter.
