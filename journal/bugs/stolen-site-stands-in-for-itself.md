# stolen-site-stands-in-for-itself: honest holders choose a stolen holder's site-mate for its copy, and then count both

**Found by** the developer of the fix for [holder-sponsors-accomplices](holder-sponsors-accomplices.md), in attacking it.

**Showed.** In simulated time. A whole site is stolen. Its holder falls silent, is replaced by its site-mate, and comes back. An honest holder then
dies and is not replaced, which leaves one real copy.

**Cause.** Nobody sponsors falsely. The honest holders choose the site-mate themselves, to keep the copy near its readers, and the floor allows two copies in one site.

**Fix.** Boxes that stand together are stolen together. So the site of an ordinary holder that is missing, whatever it says of its copy, comes after every other site that has no copy.
A trusted holder's site-mate still stands in for it, and a box that is drained still hands on to its own.

**What that left.** In a network of just three sites, the missing holder's is still chosen. No other choice is safer there: whichever site gives the stand-in then has two of the four names,
and may be the stolen one. It was tried to count a stand-in as one with an ordinary site-mate. That passes the test below. But when one of three honest sites died, a version then stayed on four boxes, in three runs of three.
The record looks the same in both cases: one dead name, and a stand-in beside a live one. Nor would it last, since a name no longer shows as a stand-in once the dead box has been revoked. It was dropped.

A second attempt counted two ordinary site-mates as one only while a box in a third site was in reach, and had a third site come before lineage and age in who stays. That passed the test below, and the death of an honest site, in 20 runs of 20.
But with the third site full, a version that had its floor could not be drained, in all 20. And the thief still won, in all 20, if the honest holder died with its whole site. It was dropped too.
With more rules, for full disks and for sites that must hold two copies, it might narrow the bug. It can't close it.

**No rule of choosing can.** Let site A's holder be away, and replaced by its site-mate. Let it return as all of site B goes down. If A is honest, the version must now rest on A's two boxes and C's one: that is its floor, and it may have only three copies.
A stolen A can say all the same things, so it rests there too, with one real copy. To choose the stand-in in C instead only changes which site it pays to steal. What would end it is a floor of three sites, which a network of three can't keep while one is down.

**Ended by [keepers](../keepers.md).** The version is also on two trusted boxes, which challenge its holders and take the stolen ones' places.

**Test.** `TestAStolenSiteCannotHaveMoreOfItsBoxesCounted` in `internal/custody/repair` fails without the fix. In `TestAStolenSiteOfThreeStandsInForItselfOnlyWithoutTrustedHolders`, in `internal/custody/keep`, one real copy is left in all six runs without keepers, and a whole floor in all six with them.

**Cost.** A dead ordinary box's copies leave its site, and come back only by demand or to even the disks out. During an upgrade an old holder and a new one may choose different stand-ins, which the lot settles.

**Attack.** An independent tester tried only honest boxes, nine ordinary and one trusted, and killed two at a time, three times. All 120 versions were whole again in 47 s, had exactly three copies within 37 s of the boxes' return, and then the ledger was quiet. The test fails without the fix.
