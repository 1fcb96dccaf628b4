# first-riders-of-a-late-site-get-old-versions: a late box took its first read for the heal

**Found by** an independent tester of the ledger.

**Showed.** 12 of 36 reads got the old version at once, the last 23 s after the heal.

**Cause.** A snapshot's pages counted as no news. So the first answer that a read caused passed for the end of the cut, and began the 3 s of grace.

**Fix.** Every sign of the missing entries goes through `noteSign`, which also counts as news. [One standing for a late box](../standing.md).

**Test.** `TestEveryBoxOfASiteKnowsThatItIsBehindWhileNoEntriesGetThrough`, which also checks that no box rejoins twice.

**Cost.** None.
