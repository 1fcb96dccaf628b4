# pause-sheds-reads: one pause had a box with CPU to spare refuse up to a third of its reads

**Found by** [an independent audit](../audits/closing-audit.md).

**Showed.** After a pause of 13 s, the gate refused 392 of 1,857 misses that took 2 s each, and 1,904 of 6,000 quick reads.

**Cause.** A pause's backlog looks like a flood, so the gate sets its least limit. That grew by only a quarter at each step, even with nothing waiting for the CPU, so the queue stood for 4 s. And only 4,096 could queue.

**Fix.** The limit doubles while more wait than are inside, the CPU is idle, and nothing has been shed. After a pause 8,192 may queue. More than that are refused at once.

**Test.** `TestTheReadsThatAPauseLeftAreQueuedAndNotRefused` and `TestAPauseMayLeaveThousandsOfQuickReadsAndNoneIsRefused` in `internal/read/admission`. The fault check's four floods passed, in one run each, at 0.70 to 1.5 of capacity.

**Cost.** Twice as many reads may wait after a pause.
