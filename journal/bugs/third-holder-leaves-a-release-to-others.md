# third-holder-leaves-a-release-to-others: a trusted holder deleted what a rule released, for two that it had not asked

**Found by** an independent check of [the deletions](../deletions.md).

**Showed.** By reading. The other two might have just died, or have rotten files.

**Cause.** It went by the names in the record.

**Fix.** Every trusted box holds every copy that it has.

**Test.** `TestNoTrustedHolderLeavesWhatARuleErasedToOthersThatItHasNotAsked`.

**Cost.** Where all three holders are trusted, the same room holds two thirds as many days.
