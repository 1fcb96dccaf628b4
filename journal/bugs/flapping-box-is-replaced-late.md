# flapping-box-is-replaced-late: a box that had come and gone was replaced after up to eight minutes, and not 30 s

**Found by** an independent list of the promises.

**Showed.** After four short outages, a dead box's versions were still short a minute later.

**Cause.** Each return doubled its grace, so that it would not be copied each time.

**Fix.** The grace is always the same. A stand-in keeps its copies until the box has been back for 20 s.

**Test.** `TestEarlierOutagesDoNotDelayARepair`. `TestAFlappingSiteIsCopiedOnceAndNotEachTime` is unchanged.

**Cost.** A box that is up for over 20 s between outages of over 30 s is copied each time, at the paced rate.
