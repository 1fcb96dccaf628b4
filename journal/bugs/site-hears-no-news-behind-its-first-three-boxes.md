# site-hears-no-news-behind-its-first-three-boxes: boxes with an uplink heard nothing behind three that had none

**Found by** an independent tester of the ledger.

**Showed.** 30 s after the acknowledgements they served a deleted name and a closed bucket.

**Cause.** Only a site's first box looked beyond it, since whoever reaches its parent was thought to reach no more than that does.

**Fix.** After 3.5 s with no beat, every box asks one of another site each 5 s: by a connection that is open, or else by a dial that its budget pays for. It dials a near site, and not a trusted box, since with no leader all boxes do this at once.

**Test.** `TestBoxesWhoseSitesFirstThreeHaveLostTheirUplinkFindTheNewsThemselves`. `TestBehindACutOnlyASitesFirstBoxLooksForTheHeal` keeps its limit.

**Cost.** One bare poll in 5 s from each box that has no beat.
