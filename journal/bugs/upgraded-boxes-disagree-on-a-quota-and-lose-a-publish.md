# upgraded-boxes-disagree-on-a-quota-and-lose-a-publish: boxes applied one entry differently

**Found by** an independent tester of the operator's tools.

**Showed.** A publish got 201, and then 404 at four boxes of five.

**Cause.** Early builds saved their catalogues at different positions, and this one replayed the rest by other rules. Nothing compared the results.

**Fix.** The leader attests each checkpoint, and a box that differs takes it. Meanwhile it acknowledges and deletes nothing. What only its own catalogue had goes to lost+found. Usage is counted afresh as format 5 begins. On real boxes that `d7303520` had already upgraded, all came to agree, and the three dropped publishes that still had a copy reached lost+found.

**Test.** `TestABoxThatCountsAQuotaDifferentlyAcknowledgesNothingThatTheOthersRefuse`, `TestAWriteThatIsCommittedBeforeTheFirstAttestationIsAnsweredByIt`, `TestAVersionThatOnlyAnOddCatalogueHadGoesToLostAndFound`, `TestAnUpgradeCountsTheRecordsThatAnEarlyBuildNeverCounted`.

**Cost.** Two entries for each checkpoint. In a network from before format 4, writes wait at the end of the upgrade until the catalogue has been rewritten once.
