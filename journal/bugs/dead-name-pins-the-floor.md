# dead-name-pins-the-floor: once a holder had died, an ordinary box's demand drew no floor copy of its versions

**Found by** an independent check of the fix for [claimed-demand-draws-the-floor](claimed-demand-draws-the-floor.md).

**Showed.** A box died, and its copies were made again. None of 15 such versions followed steady demand in 90 s, where 60 s is promised, until the dead box was revoked.

**Cause.** A dead box stays named, and a version with more than three names had no rover. That was so that a thief could not fall silent and have its stand-in drawn too.

**Fix.** The record marks the rover, so other dead names no longer matter. A silent rover is *relieved*: its stand-in asks the leader, which calls the rover, and then makes the stand-in the rover and the silent one's junior.
So all the names that claims have drawn are one lineage, and count as one. A rover that has left the roster leaves its mark as soon as a holder asks.
On real boxes, 24 versions whose rover had died were drawn in 27 s. They came to rest on three boxes when it returned and another holder died.

At first the newest stand-in was simply drawn. A stolen rover could then fall silent, have its stand-in drawn to an accomplice, and come back to be counted beside it. SECURITY.md had an exception for that, which has gone again.
To count the marked names as one, apart from lineages, was worked through and dropped: the two thieves could second a third box, which would have no mark.

**Open.** Another holder's junior may not relieve the rover, or a thief's could leave its branch that way. So if the rover and another holder are both dead, and the last holder is ordinary, no copy follows an ordinary box's demand
until the rover returns or is revoked. The same holds once five rovers of a version have died in turn, since their lineage must keep room for a drain. Nothing is lost, and clones are drawn as ever.

Three ways round that were worked through, and each gives a thief a name. If the junior goes under the rover, a stolen holder can split its accomplices off, and is counted twice.
If the rover goes under the junior, an honest rover that was silent for a moment takes a stolen holder's word, and counts all of its accomplices.
If the two lineages go under one vacancy, the last holder still counts the drawn junior and the returned rover apart, and there is no other lineage to find the floor short.
[Making way](dead-rover-with-no-stand-in.md) doesn't help either, since a junior's successor is a junior too.

**Test.** `TestDemandDrawsAFloorCopyThoughADeadHolderIsStillNamed` and `TestAStandInIsDrawnOnlyOnceItCountsAsOneWithTheSilentRover` in `internal/read/delivery`. `TestAStolenRoverGainsNoSecondCopyByFallingSilent` and
`TestAVersionWhoseRoverWasRelievedComesToRestOnThreeBoxes` in `internal/custody/repair`. `TestAStandInRelievesARoverOnlyByCountingAsOneWithIt` and `TestAStandInRelievesTheRoverOnlyIfTheLeaderFindsThatSilent` have the ledger's rules.
`TestDemandDrawsTheSuccessorOfARoverThatNeverResigned` has a case that a real drain showed, in which the first form of this fix drew nothing.
`TestDemandDrawsAFloorCopyThoughTheRoverAndAnotherHolderAreDead` is expected to fail.

Two tests were changed. `TestAnOrdinaryBoxDoesNotDrawAStandInWhileTheHolderThatItReplacedIsNamed` is again as it was before marks, and passes. Its rover answers: the form in which that was dead asked the opposite of the first test above.
In that first test the stand-in is now seconded, as it is in a real repair. Without that it is the open case.

**Cost.** A stand-in earns its move twice, once to ask and once to go: 20 minutes with the usual `--idle-after`. The asking is up to two entries and one call by the leader. A claim goes to each stand-in too.
A request for a name has one more meaning, which an earlier build passes over. Letting go is unchanged, and so are the Spin models.

**Attack.** An independent check drew copies on real boxes whose rover had died and been replaced: 21 of 21 within 27 s, and 24 of 24 once it was revoked. It found a case that the fix misses, *dead-rover-with-no-stand-in*.
If the rover dies and an older holder returns, the floor is whole with no newer name, and nobody may relieve the rover. With that one box dead, none of 22 versions was drawn in 120 s, twice. On bfbcca63 all were drawn in 13 s.
`TestAStolenRoverGainsNoSecondCopyByFallingSilent` fails if the stand-in does not become a junior. The test that was put back is as it first was. The one whose stand-in is now seconded asks less than before, but that is what a real repair leaves while two holders live.
