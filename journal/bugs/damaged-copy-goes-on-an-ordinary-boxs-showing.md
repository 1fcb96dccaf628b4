# damaged-copy-goes-on-an-ordinary-boxs-showing: a full disk deleted its damaged copy before the replacement had come

**Found by** an independent check of the deletions.

**Showed.** A copy had one bad sector that no write mended. Ordinary boxes sent the whole version once, and not again after the copy had gone. Its good chunks were lost too.

**Cause.** That a box has sent the bytes was taken to show that it would again.

**Fix.** Only a trusted holder's fresh reading lets such a copy go first. A copy of one chunk is now mended in place, as longer ones were, so few need to.

**Test.** `TestADamagedCopyOnAFullDiskOutlastsOrdinaryBoxesThatSendItOnlyUntilItHasGone`.

**Cost.** With only ordinary co-holders, a full box that can't mend a copy in place gives the copyset up. If no box has room, the version stays at two whole copies.
