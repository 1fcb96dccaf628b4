# death-in-a-drain-stops-publishes: three running boxes refused publishes, because one was being drained

**Found by** an independent tester of custody.

**Showed.** Among four boxes, one died while another was drained. Every publish got 503 until `drain --cancel`.

**Cause.** A box that is leaving was never chosen.

**Fix.** It is the last choice, once some other box has failed the upload. One that has already handed everything on has shut its floor, and still takes nothing.

**Test.** `TestABoxThatIsBeingDrainedTakesPublishesOnlyWhileTooFewOthersAreRunning`.

**Cost.** None.
