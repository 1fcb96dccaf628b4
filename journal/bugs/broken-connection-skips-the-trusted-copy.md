# broken-connection-skips-the-trusted-copy: a failed call was taken for a full keeper

**Found by** an independent review of the design.

**Showed.** A publish got 201 with no trusted copy, though two keepers had room.

**Cause.** The error of an order was dropped, and the empty reply read as a refusal.

**Fix.** A failed order shows nothing, and is tried in three rounds. Then the publish gets 503.

**Test.** `TestATrustedHolderWhoseAnswerIsLostIsNotTakenToBeFull`, in `internal/custody/keep`.

**Cost.** None.
