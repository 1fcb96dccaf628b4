# long-burst-gives-old-versions: a burst that needed over 20 s of a thin uplink got old versions, with no fault

**Found by** a test that was written for [long-burst-is-refused-in-part](long-burst-is-refused-in-part.md).

**Showed.** In simulated time, 5 of 40 reads got the version before, marked stale, after 22 to 30 s. So did a read behind a site-mate's burst.

**Cause.** A queue excused a holder's silence for at most 20 s, or 30 s if the holder was sending. Each bound then gave the verdict "out of reach", though the queue was still moving.

**Fix.** The first bound is gone. A question that is still in the queue after 30 s ends as "busy", which gives 503 and no older version.

**Test.** `TestABurstThatOutlastsItsReadsGivesNoOldVersion` and `TestASiteMatesQueueThatTakesNearlyAllOfAReadsTimeGivesNoOldVersion` in `internal/read/delivery`. It was not run on real boxes.

**Cost.** Behind a queue of over 15 s, a read whose holders really are cut off gets 503, where it got an older version. [A site-mate's queue](false-queue-holds-a-read.md) is still believed for only 30 s.
