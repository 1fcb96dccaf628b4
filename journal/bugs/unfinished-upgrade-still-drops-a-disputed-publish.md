# unfinished-upgrade-still-drops-a-disputed-publish: boxes disagreed until the upgrade was over

**Found by** an independent attack on the fix of [the quota](upgraded-boxes-disagree-on-a-quota-and-lose-a-publish.md).

**Showed.** A publish got 201 from an upgraded box, and its holders deleted their copies.

**Cause.** Nothing is attested in format 4.

**Fix.** An upgraded box asks the voters for their checkpoints a second after it starts, and takes the one that a majority have. Until then it acknowledges and deletes nothing.

**Test.** `TestAnOddBoxTakesTheVotersCatalogueBeforeTheUpgradeIsOver` and `TestAnOddBoxAcknowledgesNothingUntilItHasComparedWithTheVoters`.

**Cost.** One question to each voter, for which a box's first writes wait. While the voters that answer differ, and a silent one would decide, writes get 503. Boxes that still run the old build, or whose voters have no majority, differ until the upgrade is over.
