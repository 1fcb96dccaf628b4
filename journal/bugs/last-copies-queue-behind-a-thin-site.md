# last-copies-queue-behind-a-thin-site: last copies stayed single for many minutes, if the first stand-ins shared a thin link

**Found by** an independent tester of the fix for [thin-source-refill-never-ends](thin-source-refill-never-ends.md), which caused it.

**Showed.** Two holders died, and the first two stand-ins were behind 400 kbit/s. 12 of 30 versions still had one copy after 480 s, with idle boxes in reach. Before that fix it took 111 s.

**Cause.** Versions go round a slow box one at a time. Each had its list of boxes from before any was known to be slow, so each waited afresh for the second.

**Fix.** After each box, the rest of the list is sorted again, with the slow ones last. It is the tester's own patch.

**Test.** `TestLastCopiesDoNotQueueBehindSeveralSlowStandIns` in `internal/custody/repair` fails without the fix. On real boxes the tester then had no last copy after 80 and 112 s, and the case passes.

**Cost.** None.

**Attack.** An independent check saw the test fail without the fix. In one run on real boxes no version had a single copy after 111 s, though 21 of 30 still had after 90 s. It read the change, and found nothing.
