# small-read-buried-in-the-queue: a flood of large reads had a smaller one refused, if that was already waiting

**Found by** the fault check. In `readers who do not read`, 3 of 237 reads of 1 MB got 503, where 2 are allowed.

**Showed.** In a test of the gate, a clip waits, and films flood in behind it. Once the overload counts as lasting, the clip is refused. That this is what the fault check
met is likely but not shown: no rider got 503 in nine more runs of that attack before the fix.

**Cause.** The smallest few reads are spared in a lasting overload, but only as they came. One that had to wait was then buried, since an old queue is served newest
first, and was dropped after half a second like any other. And sizes were counted only from the first refusal, so nobody was spared at the onset.

**Fix.** Every read that can't enter at once is counted. The smallest few go first in an old queue, and may wait 4 s.

**Test.** `TestASmallReadThatIsAlreadyQueuedOutlastsAFloodOfLargeOnes` in `internal/read/admission`, which fails without the fix.

**Cost.** None. At most one waiting read in 32 goes ahead of the others.

**Attack.** An independent tester read the change and found no fault in it, and its test fails without it. `readers who do not read` passed the one
run made on real boxes, with none of 229 large reads refused. No new attack was tried.
