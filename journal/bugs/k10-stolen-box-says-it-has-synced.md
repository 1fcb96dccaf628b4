# k10-stolen-box-says-it-has-synced: an ordinary box was believed when it said that it had synced an entry

**Found by** reading the code.

**Showed.** In a simulated network with one of three voters down, a write was acknowledged on two disks and a liar's word.

**Cause.** The third disk could be an ordinary box's, when voters were too few or late.

**Fix.** As many trusted boxes must have the entry as make a majority of the voters. So with four or five voters, no number of thieves takes it below three disks.
And a write waits until it has three boxes in two sites without any one ordinary box, for up to 2 s, if another is in reach.

**Second fix.** Where three trusted boxes are left without any one site, all three disks must be trusted boxes', with or without a seat. Counting four trusted boxes as enough would have let the loss of one site with two of them stop every write.

**The limit.** With fewer, and only two in reach, a liar counts if it has an accomplice, or no other box answers in time. The entry is then on two trusted disks.
Its answers are just those of an honest third disk, so the write must be refused in both cases or in neither. Refusing was built, and taken out:
one dead box then stopped every write in a network of four, and in some of five.

**Test.** `TestNoOrdinaryBoxIsAnEntrysThirdDiskWhereTrustedBoxesAreToSpare` in `internal/ledger`, and the others in its file.
The limit is **open**, and `TestKnownIssueTwoStolenBoxesDoNotStandInForAVoterThatIsDown` is expected to fail.

**Cost.** A write gets 503 if most voters take over 3 s to apply it. A network with trusted boxes to spare acknowledges nothing while only two of them run, until the dead ones are revoked.
