# false-consent-churns-a-stand-in: two stolen boxes can have an honest stand-in's copy made and deleted for ever

**Found by** an independent tester of the fixes for the rover, in the simulated network only. It is older than those.

**Showed.** A stolen holder named an accomplice, and another holder died. Honest boxes then made 10 to 20 copies in five minutes, if the accomplice was first in the version's lot.

**Cause.** By reading, the stand-in hands its copy on to the accomplice, which is named already, so nothing waits for the ledger to record the seconding. The ledger drops that, as its consent is false. The other holder doesn't count the accomplice, and repairs again.

**Open.** No fix has been tried. Such a move could wait until the ledger has the seconding. The thieves gain less by this than by [a true consent](holder-sponsors-accomplices.md).

**Test.** `TestKnownIssueAnAccomplicesFalseConsentHasNoCopyMadeOverAndOver` in `internal/custody/repair` is expected to fail. It shows the bug in some runs, as the lot falls.

**Cost.** None.
