# drain-counts-on-a-dead-box-and-stops-publishing: dead boxes counted as room

**Found by** an independent tester of the operator's tools.

**Showed.** After a drain was accepted, every publish got 503.

**Cause.** The check took the whole roster.

**Fix.** It leaves out boxes that have been silent for 15 s, and three others in two sites must be left. A box that dies later can still stop publishes until the drain is called off.

**Test.** `TestADrainIsRefusedIfOnlyASilentBoxCouldTakeItsCopies`, in `internal/custody/repair`.

**Cost.** None.
