# deletion-needs-the-first-four-sites: with three sites down, every deletion, release and deploy got 503

**Found by** an independent tester of the core.

**Showed.** The voters were all in one site, and the three sites that sort next by name were down. Two others were up, and `PUT` got 201. Every `DELETE` and deploy got 503, and took effect all the same.

**Cause.** When the voters that saved an entry are no floor, other boxes are asked to save it. An entry with no bytes was offered only to the first four sites, in order of name.

**Fix.** After a version's holders, the boxes are drawn from sites at random, with suspects last. Each that fails makes way for another, and more are asked every second, up to 24.
So a publish whose holder dies just then is saved elsewhere too.

**Test.** `TestADeletionNeedsOnlySomeOtherSiteInReach` in `internal/ledger`, which fails without the fix. The case passes.

**Cost.** None while the voters that saved an entry are three, in two sites. Otherwise up to 24 requests, where it was 9.

**Attack.** An independent tester paused ten of the eleven sites that had no voter, and all 16 deletions got 204 within about a second. With all eleven paused
one got 503, as it must. The test fails if only the first four sites are asked.
