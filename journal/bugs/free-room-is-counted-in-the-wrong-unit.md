# free-room-is-counted-in-the-wrong-unit: some file systems seemed to have far more room than they had

**Found by** an independent reading of the specifications.

**Showed.** By reading. The ledger's headroom would not be kept.

**Cause.** `statfs` counts in `f_frsize`, and the store multiplied by `f_bsize`.

**Fix.** It uses the first.

**Test.** `TestFreeRoomIsCountedInFragmentsAndNotInThePreferredSizeOfAWrite`.

**Cost.** None.
