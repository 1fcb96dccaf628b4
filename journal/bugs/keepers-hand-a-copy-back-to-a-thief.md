# keepers-hand-a-copy-back-to-a-thief: one keeper took a liar off a floor, and another put it back, for good

**Found by** `TestNoVersionIsLostThoughEveryOrdinaryBoxIsStolen`, which failed in 6 runs of 166.

**Showed.** A version stayed on two keepers and a thief, with two entries in the ledger every 37 s. No bytes were lost.

**Cause.** Each keeper had its own list of the boxes that it had caught. One took the thief's name off, and the other, whose turn it was to repair,
chose the same thief again. That one never caught it: its second challenge came a second after the name had gone, and both then waited the same 30 s.

**Fix.** The keepers have one list, which they pass on as they check each other (`internal/custody/keep/distrust.go`). So a keeper that restarts
gets it back, and every keeper looks into the thief's other versions. Random waits would only have made the loop shorter.
Publishers ask such a box last (`TestAPublisherGivesNoCopyToABoxThatWasCaught`).
What is left: ordinary holders don't have the list, so with no leader they may still ask a box that has been caught to stand in.

**Test.** The same test, unchanged, passed 393 runs of 393. `TestEveryKeeperDistrustsAThiefThatOneHasCaughtUntilTheHourIsUp` fails every time without the fix.

**Cost.** About 20 bytes for each caught box, in a reply that a keeper gets at most once a second. Each keeper sweeps when it hears of a new one.
