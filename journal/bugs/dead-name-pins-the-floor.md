# dead-name-pins-the-floor: once a holder had died, an ordinary box's demand drew no floor copy of its versions

**Found by** an independent check of the fix for [claimed-demand-draws-the-floor](claimed-demand-draws-the-floor.md).

**Showed.** A box died, and its copies were made again. None of 15 such versions followed steady demand in 90 s, where 60 s is promised, until the dead box was revoked.

**Cause.** A dead box stays named, and a version with more than three names had no rover. That was so that a thief could not fall silent and have its stand-in drawn too.

**Fix.** The record marks the rover, so other dead names no longer matter. While the marked box is silent itself, the newest stand-in is the rover.

**Open.** A stolen rover that falls silent is just like a dead one, so the promise can't be kept without letting its stand-in be drawn. Thieves gain a name each time. The two honest holders keep their copies, since
the oldest names stay. But they count the thieves that come back, so with three stolen boxes the honest ones could die unreplaced. And while the marked box is dead, or has just been revoked, the successor of any replaced holder can be drawn.
Counting all the drawn names as one might close this. It has not been tried.

**Test.** `TestDemandDrawsAFloorCopyThoughADeadHolderIsStillNamed` in `internal/read/delivery`, which fails without the fix. `TestAnOrdinaryBoxDoesNotDrawAStandInWhileTheRoverAnswers` has what is left of the old rule,
and `TestAnOrdinaryBoxDoesNotDrawAStandInWhileTheHolderThatItReplacedIsNamed` is now expected to fail.

**Cost.** What thieves gain, above. A claim goes to each stand-in too.
