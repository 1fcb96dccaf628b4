# unlabelled-kept-copy-misses-lost-and-found: a given-up version from before format 5 was deleted after 30 days

**Found by** an independent check of [the deletions](../deletions.md).

**Showed.** By reading. Its kept copy was held as if it had been released.

**Cause.** Its name has no history, so nothing told a release from a recovery.

**Fix.** Such a copy is held only if the ledger has never been recovered, and the upload is not disputed. Otherwise it is adopted.

**Test.** `TestACopyOfAVersionThatWasGivenUpUnseenIsAdoptedAtEitherFormat`.

**Cost.** In a network that was once recovered, a keeper that misses releases in mid-upgrade puts those versions in `lost+found`.
