# k21-browser-goes-backwards-after-a-recovery: a full jar went backwards on given-up versions

**Found by** an independent check of the promises.

**Showed.** A jar of 180 read 240 new versions at once, and a forced recovery gave them up. It then got older versions of 19.

**Cause.** A full jar is held to the leader's position, which in a new epoch says nothing of what was given up. And the cookie of what was lost was set only once, so a later burst could push it out.

**Fix.** The whole says how far the box that wrote it had got. If a jar is full, and that position or any of its versions is not in this ledger, every name counts as lost. The cookie of what was lost is set again with each whole.
To refuse every full jar of an earlier epoch would shut out browsers that had last come months before the fault. That leaves a burst that began at a lost box, and whose every remaining cookie is from boxes that lost nothing.

**Test.** `TestAJarThatHasDroppedTheNoteOfAGivenUpVersionIsNotGivenAnOlderOne` in `internal/auth/session`, and the two after it.

**Cost.** Such a client is refused each name until that is published again, or its cookies are cleared.
