# thieves-steer-a-stand-in: a stolen holder could work out which accomplice honest holders would choose

**Found by** the developer of the fix for [holder-sponsors-accomplices](holder-sponsors-accomplices.md), in attacking it.

**Showed.** On the rules alone, with 20 stolen boxes among 2,000. Chance would have one of them chosen for one version in a hundred. By each of three tricks they could have it for a quarter to a third.

**Cause.** The choice is a hash that anyone can work out, and a thief had a say in it. A box that it had named was a candidate beside the sample of 64, for a repair and in a lot.
And the hash was of both boxes that stay, one of which the thief could swap for any other of its own.

**Fix.** A name that shares another holder's lineage is a candidate only if it is in the sample, and in a lot it comes after the whole sample. The hash leaves out the last named of those who stay, if that is ordinary, and a box that was swapped in is always the last.

**Test.** The three tests in `internal/custody/rules/odds_test.go`, which fail without the fix.

**Cost.** None where every box is trusted. Otherwise one copyset's versions may go to two stand-ins and not one, since their names are in different orders. That makes more copysets. It was not measured.

**Attack.** An independent tester ran no thief. Among honest ordinary boxes, repairs still ended at exactly three copies, in three rounds of kills. `TestThievesGainNothingByWhichOfThemHolds` fails when the key takes in the last name.
