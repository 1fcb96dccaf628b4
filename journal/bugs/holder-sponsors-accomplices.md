# holder-sponsors-accomplices: a stolen holder could have other stolen boxes named, and honest holders then counted them

**Found by** the independent reviews of `903b918`.

**Showed.** With three stolen boxes, of which one was a holder, the two honest holders died one after the other and neither was replaced. Drained, they made no copy either.

**Cause.** A name took the word of one named holder, and then counted like any other. So did a box that a holder only introduced.

**Fix.** The record says whose word a name is on. A name that an ordinary box sponsors is of that box's *lineage*, and a holder counts only one name of each lineage but
its own. So after a death the second holder chooses a stand-in too. It nearly always comes to the same box, and *seconds* it, which gives that a lineage of its own.
An ordinary box's introductions count for nothing, a junior's name doesn't make it a likelier choice, and one lineage has at most half of a record's names.

An earlier attempt had this much, and was dropped: 25 of 600 seeds of the simulation failed, with a version on four boxes for good. Two honest holders that choose different
boxes look to each other like a thief and its accomplice. A trusted judge could not tell them apart either, and none is needed. Each of the two boxes hands its copy on by *lot*,
to the first that will take it in an order that depends only on the version and the roster. Both come to the same box, so it is seconded. Against a thief, the honest copy moves once and stays.
That is an ordinary move, and a count now has only fewer witnesses to choose from, so the Spin models stand.

Thieves could still better their odds. They can no longer do so [by claiming demand](claimed-demand-draws-the-floor.md), [by being site-mates](stolen-site-stands-in-for-itself.md), or
[by choosing whom to name](thieves-steer-a-stand-in.md).

**What that left.** Honest holders can still choose a stolen box by chance, and no rule of choosing can prevent that. With eight boxes, one stolen holder and two more stolen at random, the version was lost in 128 runs of 300.
A fix was thought impossible, because a version had to rest on exactly three boxes, and trusted disks were taken to be too small for a copy of everything.

**Ended by [keepers](../keepers.md).** Trusted boxes keep two more copies outside the floor, challenge the holders, and take the place of any that can't show its copy.

Two faults in lineages were mended on the way. A holder counted all of its own lineage. So if it had chosen a stolen box by chance, and the other holder was dead too, it counted an accomplice that this box named.
The record now says who sponsored each junior, so a lineage is a tree. A holder takes its own word and that of the boxes above it, and counts one name of each other branch.
Where four copies result, those stay that all three would count.

When a sponsor's name went, its oldest junior took its place. If that one was stolen, the sponsor's other juniors took its word from then on. That has been mended too:
the place stays *vacant* for as long as several branches stand on it. So nobody inherits a word, and a thief that resigns still can't split its branch.

**Test.** `accomplice_test.go` in `internal/custody/repair`. Taking out lineages, the rule for introductions, seconding or the lot each fails one or more of its tests.
`TestANameIsOfItsSponsorsLineageUntilAnotherSecondsIt` in `internal/ledger/catalog`. The simulation passed 600 seeds, and 400 more with every sponsor taken for ordinary.
`TestThreeStolenBoxesOfEightLoseAVersionOnlyWithoutTrustedHolders` and `TestThievesThatDrawACopyAndWaitForAnotherLoseAVersionOnlyWithoutTrustedHolders`, in `internal/custody/keep`, vary the thieves, and fail unless those can win without keepers.
`TestTrustedHoldersServeAndRebuildVersionsWhoseHoldersWereAllStolen` in `lab/faults` has three thieves on real processes.
`TestALastHolderDoesNotCountWhomItsStandInHasNamed` failed before lineages were trees, and `TestAHolderDoesNotCountWhomItsFellowStandInHasNamed` before there were vacancies.
One row of the test in `catalog` now has a vacancy at the head of the same lineage. `TestHoldersOfOneLineageThatChooseDifferentStandInsEndWithThreeCopies` shows that honest boxes still come to rest,
and `lineage_test.go` in `internal/object` that an earlier build still reads the same lineages.

**Cost.** None where every box is trusted. A repair by an ordinary box takes a second entry in the ledger: 1,400 copies were replaced 102 s after a death, where it was 82 s.
Holders that choose differently keep a fourth copy until there is a leader, and then make a fifth. A record has one more field. A box that applied a name on an earlier
build has no lineage for it, and counts it as before. If it leads, it passes over requests to second that name, which are repeated every 30 s or so.
A junior's junior is listed twice, and a last holder seconds whom its stand-in has chosen, which is one more entry. A leader whose build has no trees flattens those of the records that it changes.
A vacancy is listed like a box, under a name that no box can have.

**Attack.** An independent tester put networks of 11 and 13 real, honest boxes, all but three ordinary, through deaths, drains, moves, cuts, broken links and revocations, and every version came back to three copies.
The fix caused two new faults: [a death during an upgrade](upgrade-splits-lineages.md) from 903b918 left versions on four boxes, or copied and deleted over and over, and five dead holders that were not revoked
[filled a lineage and stopped a drain](full-lineage-stops-a-drain.md). Two more were found by reading: [builds named different holders](lineages-split-the-holders.md), and [the lot was cut short](lot-cut-short.md). All four have been fixed.
The test [as it was before the fix](../audits/changed-tests-repair.md#lineages-and-two-new-fault-scenarios) still lost the version in 73 runs of 100, before keepers.
A later check of trees and vacancies put nine networks of 9 to 11 real, honest boxes, all but three ordinary, through about 180 deaths, returns, drains, revocations, wipes, cuts and spells of demand. Six began on bfbcca63 and were upgraded on the way.
Every version came to rest on three boxes, and none was copied and deleted over and over. Most deaths were made good in about 50 s. Thirteen took 77 to 137 s: nine were of boxes that had been away before, whose grace is doubled, and four fell in a stall of the test machine, and were not tried again.
`TestALastHolderDoesNotCountWhomItsStandInHasNamed` fails if a holder takes the word of its whole lineage. The changed row in `catalog` is as strict as it was.
