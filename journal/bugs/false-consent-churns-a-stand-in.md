# false-consent-churns-a-stand-in: two stolen boxes can have an honest stand-in's copy made and deleted for ever

**Found by** an independent tester of the fixes for the rover, in the simulated network only. It is older than those.

**Showed.** A stolen holder named an accomplice, and another holder died. Honest boxes then made 10 to 20 copies in five minutes, if the accomplice was first in the version's lot.

**Cause.** The stand-in handed its copy on to the accomplice, which was named already, so nothing waited for the ledger to record the seconding. The ledger dropped that, as its consent was false. The other holder didn't count the accomplice, and repaired again.

**Fix.** A move waits until the ledger has its destination on a word that the mover takes, and not just for a name. If that doesn't come, no copy is made or let go, and the next try asks that box last.
It is one more condition on the first step of a move. Letting go is unchanged, and so are the Spin models.

**Test.** `TestAnAccomplicesFalseConsentHasNoCopyMadeOverAndOver` in `internal/custody/repair` was the test that was expected to fail. Without the fix it failed in 7 runs of 10, as the lot fell. No thief was tried on real boxes.

**Cost.** A move to another holder's junior waits for one entry, as any other move does. Under a leader whose build has no lineages it fails after 8 s, and a drain then chooses another box.
A stand-in that has only the accomplice ahead of it in the lot asks it again about every 30 s, which copies nothing. The thieves can still give [a true consent](holder-sponsors-accomplices.md).

**Attack.** An independent check killed one of ten real boxes, and drained an ordinary fellow holder 33 or 45 s later, as its stand-ins were being chosen. The drains took 28 and 31 s, against 29 s before the fix.
All 200 versions came to rest on three boxes, after 127 and 130 copies against 122. The test failed in 3 runs of 5 without the fix. It tried no thief, and no older leader.
