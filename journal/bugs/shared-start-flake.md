# shared-start-flake: a test of how a start is shared among lanes failed now and then

**Found by** repeated runs of the unit tests.

**Showed.** `TestAStartIsSharedAmongPacedLanesThoughOneHasRoomForIt` failed 34 of 3,600 runs on a busy machine. One lane had more than its third.

**Cause.** By reading, the test queues a start's chunks one by one while the writer runs on another thread, and may share out only the first of them.

**Fix.** The test runs on one thread, and demands the same. It then passed 5,520 runs of 5,520.

**Test.** That one.

**Cost.** None.

**Attack.** An independent check read the change, and agrees with [an earlier one](../audits/changed-tests-doors.md): it demands the same, of one thread only. It did not run it.
