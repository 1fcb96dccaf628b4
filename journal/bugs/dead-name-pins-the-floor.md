# dead-name-pins-the-floor: once a holder had died, an ordinary box's demand drew no floor copy of its versions

**Found by** an independent check of the fix for [claimed-demand-draws-the-floor](claimed-demand-draws-the-floor.md).

**Showed.** A box died, and its copies were made again. None of 15 such versions followed steady demand in 90 s, where 60 s is promised, until the dead box was revoked.

**Cause.** A dead box stays named, and a version with more than three names had no rover. That was so that a thief could not fall silent and have its stand-in drawn too.

**Fix.** The rover is the third of a copyset's holders, so its stand-in is the rover at once. See [copysets](../copysets.md).

**Test.** `TestDemandDrawsAFloorCopyThoughDeadHoldersAreStillNamed` in `internal/read/delivery`.
