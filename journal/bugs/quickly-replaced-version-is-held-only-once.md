# quickly-replaced-version-is-held-only-once: what a rule released was never copied again

**Found by** an independent tester of custody.

**Showed.** On a busy feed, 7% of released versions were on one trusted box. So was any whose other disk had been lost.

**Cause.** Keepers looked after only what had a record.

**Fix.** A keeper asks the others about each file that it holds, half a minute later and after each sweep, and offers it if only one site has it.

**Test.** `TestAVersionThatARuleReleasesBeforeItsSecondCopyIsHeldTwice` and `TestWhatARuleErasedIsCopiedAgainWhenADiskThatHoldsItIsLost`.

**Cost.** 16 bytes to each keeper for each held file. Boxes that hold files check on each other even if all boxes are trusted.
