# expiry-deletes-the-last-copy-for-dead-holders: a holder left it to dead boxes to hold what had expired

**Found by** an independent check of the fixes.

**Showed.** With two of five boxes just killed, 7 of 30 expired versions were held on no running box.

**Cause.** A third trusted holder went by the others' names alone.

**Fix.** It holds its copy if either is suspect. A death that it has yet to notice still counts as a holder.

**Test.** `TestAThirdHolderHoldsWhatARuleErasedIfTheOtherTwoAreSilent` in `internal/custody/keep`.

**Cost.** A third held copy, while a trusted box is down.
