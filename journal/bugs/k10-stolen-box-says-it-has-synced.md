# k10-stolen-box-says-it-has-synced: an ordinary box was believed when it said that it had synced an entry

**Found by** reading the code.

**Showed.** In a simulated network with one of three voters down, a write was acknowledged on two disks and a liar's word.

**Cause.** The third disk could be an ordinary box's, when voters were too few or late.

**Fix.** No answer can prove a sync, so the three boxes in two sites must remain whichever one ordinary box is left out. And as many must be trusted as make a majority of the voters.
Only for its own drain is a box believed. With four or five voters, no number of thieves takes an entry below three disks. With three voters and one down, it takes two thieves, and they leave two trusted disks.
Counting only trusted boxes would close that too, but then three voters could not lose one, nor be upgraded in turn.
An independent attack showed that this stopped a network of two sites with one box left in the second. So if no other is in reach, one ordinary box may be the second site, though never the third disk.

**Open.** In a network of three trusted boxes and one ordinary, with a voter down, a liar's answers are just those of an honest third disk. So the write must be refused in both cases or neither.
Refusing was built, and taken out: one dead box then stopped every publish. A fifth box of either kind ends it.

**Test.** `TestAnOrdinaryBoxThatOnlySaysItHasSyncedAnEntryDoesNotCount`, `TestTwoOrdinaryBoxesStandInForAVoterThatIsDown` and `TestNoNumberOfOrdinaryBoxesStandsInForAMajorityOfTheVoters` in `internal/ledger`.
`TestANetworksOnlyOrdinaryBoxDoesNotCountOnItsOwnWord` is expected to fail.

**Cost.** With one of three voters down, and only one of several ordinary boxes in reach, writes get 503.
