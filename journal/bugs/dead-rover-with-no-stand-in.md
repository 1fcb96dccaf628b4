# dead-rover-with-no-stand-in: no floor copy followed demand while the rover was dead and three older names were alive

**Found by** an independent check of the fix for [dead-name-pins-the-floor](dead-name-pins-the-floor.md).

**Showed.** A holder died and was replaced, and demand drew a copy to a new box. That box died, and the first came back. None of 22 versions followed another box's demand in 120 s, where 60 s is promised.

**Cause.** Only a newer name may relieve a rover. The floor was whole, so no repair made one.

**Fix.** One of the three *makes way* when it has earned a move: it hands its copy to the box that a repair would choose. That name is the newest, so it inherits the mark, or may relieve the rover.
The ledger's rules are unchanged, and a claim has no say in where that copy goes. On real boxes all 21 versions were then drawn, the last after 52 s.

**Test.** `TestDemandDrawsAFloorCopyThoughEveryLiveNameIsOlderThanTheDeadRover` in `internal/read/delivery` fails without the fix.
`TestAHolderDoesNotMakeWayWhileTheFloorIsShort` and `TestAThiefGainsNoSecondCopyByHavingAHolderMakeWay` are in `internal/custody/repair`.

**Cost.** One more move of each such version that is in demand, and one more time to earn it: up to 30 minutes in all with the usual `--idle-after`.
While a version has four live names and the rover's is the newest, a claim goes to the others too.
