# upgrade-renews-a-lease: in the middle of an upgrade, a cut-off site served an old version unmarked for ever

**Found by** an independent check of an upgrade.

**Showed.** A site had two trusted boxes, one of a build from before signed freshness and one upgraded. It was cut off, and
50 s after a publish both still gave the version before, without `Tidewater-Stale`.

**Cause.** The earlier build doesn't say how old its proven confirmation is. The missing field read as zero, which means
the moment of asking. So the upgraded box took every answer for a new confirmation, and passed that back.

**Fix.** What is proven is never later than what the same answer claims.

**Test.** `TestATrustedBoxOfAnEarlierBuildMakesNoBoxFresherThanItself` in `internal/ledger`, which fails without the fix.
Real boxes of the two builds now mark their answers within 10 s.

**Cost.** None.

**Attack.** An independent tester cut off a site that had one trusted box of each build. Both marked their answers stale 11 s after a publish.
