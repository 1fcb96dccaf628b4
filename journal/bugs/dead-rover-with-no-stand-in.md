# dead-rover-with-no-stand-in: no floor copy followed demand while the rover was dead and three older names were alive

**Found by** an independent check of the fix for [dead-name-pins-the-floor](dead-name-pins-the-floor.md).

**Showed.** A holder died and was replaced, and demand drew a copy to a new box. That box died, and the first came back. None of 22 versions followed another box's demand in 120 s, where 60 s is promised.

**Cause.** Only a newer name may relieve a rover. The floor was whole, so no repair made one.

**Fix.** One of the three *makes way* when it has earned a move: it hands its copy to the box that a repair would choose. That name is the newest, so it inherits the mark, or may relieve the rover.
The ledger's rules are unchanged, and a claim has no say in where that copy goes. On real boxes all 21 versions were then drawn, the last after 52 s.

**Test.** `TestDemandDrawsAFloorCopyThoughEveryLiveNameIsOlderThanTheDeadRover` in `internal/read/delivery` fails without the fix.
`TestAHolderDoesNotMakeWayWhileTheFloorIsShort` and `TestAThiefGainsNoSecondCopyByHavingAHolderMakeWay` are in `internal/custody/repair`.
The thief's test at first asserted only lineages. It now also counts the real copies after a further death, with each box as the second thief in turn, and with the thieves kept from being chosen by chance. The count fails if the
stand-in does not become a junior. `TestAThiefThatHadAHolderMakeWayIsNotChosenAgainByChance` counted them with nobody kept out. It failed in 24 plays of 112, as [holder-sponsors-accomplices](holder-sponsors-accomplices.md), and was replaced when keepers ended that.

**Cost.** One more move of each such version that is in demand, and one more time to earn it: up to 30 minutes in all with the usual `--idle-after`.
While a version has four live names and the rover's is the newest, a claim goes to the others too.

**Attack.** An independent check had demand draw 17 such versions on real boxes, while the other boxes were killed or paused in turn. All were drawn, the last after 96 s. None was seen on fewer than three disks,
none was copied more than three times, and all came to rest on three when the rover returned. The first two tests fail without their rules, and all three passed 30 runs with the race detector.
No thief was tried on real boxes. The thief's test asserts lineages, because a first form of it failed now and then. A form that counts honest copies after a further death was tried, and failed in 25 runs of 112:
in 16 the second stolen box was first in the version's lot, and in 9 no honest stand-in was made, as when the stolen box is the repair's own choice. That is [holder-sponsors-accomplices](holder-sponsors-accomplices.md), and it shows on the earlier build, where nobody makes way.
It also showed *false-consent-churns-a-stand-in*, on both builds and only in the simulated network: if that box's consent is false, the honest stand-in is copied and deleted every 13 s.
The thief's test keeps its assertion of lineages, so it is no weaker. Its count of real copies failed in all 21 plays with no junior made, and in all 21 with every junior counted.
