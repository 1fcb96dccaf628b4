# long-burst-gives-old-versions: a burst that needed over 20 s of a thin uplink got old versions, with no fault

**Found by** a test that was written for [long-burst-is-refused-in-part](long-burst-is-refused-in-part.md).

**Showed.** In simulated time, 5 of 40 reads got the version before, marked stale, after 22 to 30 s. So did a read behind a site-mate's burst.

**Cause.** A queue excused a holder's silence for at most 20 s, or 30 s if the holder was sending. Each bound then gave the verdict "out of reach", though the queue was still moving.

**Fix.** The first bound is gone. A question that is still in the queue after 30 s ends as "busy", which gives 503 and no older version.

An independent tester then showed that this was not enough on real boxes. Three that shared 0.5 Mbit/s, with a buffer of 2 s, gave old versions to 10 to 19 of 40 reads, in 10 runs of 12. Traces showed more causes, and each is mended:
- At 30 s, just as the read's time was up, the queue stopped counting, so the box turned to its own old copy. It now counts for as long as it moves.
- A queue's length was forgotten after 5 s, or replaced by the report of a site-mate that knew less. It now lasts as long as that queue, and grows while bytes come and no chunk is whole.
- A silent holder was given up after twice that length. Where chunks take over 5 s, or the holder is heard, it now waits its 30 s.

With that buffer, none of seven runs then gave an old version.

**What was left.** With buffers of 5 and 10 s, one of six runs still did. Its traced questions ended after 8 s in which their holders were not heard at all. That is [mended too](deep-buffer-gives-old-versions.md).

**Test.** `TestABurstThatOutlastsItsReadsGivesNoOldVersion` and `TestASiteMatesQueueThatOutlastsAReadGivesNoOldVersion` in `internal/read/delivery`, and `jam_test.go` in `internal/read/fetch/machine`.

**Cost.** Behind a queue of over 5 s, a read whose holders really are cut off gets 503 after 30 s, where it got an older version. So does one [beside a thief](false-queue-holds-a-read.md) that reports such a queue,
and one behind a one-way cut while the uplink is full.
