# late-site-forgets-that-it-is-behind: a late site served old versions 40 s after a heal

**Found by** an independent tester of the ledger.

**Showed.** 9 of 144 reads got the old version at once, at 0.5 Mbit/s.

**Cause.** As in [late-site-serves-a-closed-bucket](late-site-serves-a-closed-bucket.md).

**Fix.** [One standing for a late box](../standing.md).

**Test.** `TestEveryBoxOfASiteKnowsThatItIsBehindWhileNoEntriesGetThrough`.

**Cost.** As there.
