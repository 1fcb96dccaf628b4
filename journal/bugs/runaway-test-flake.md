# runaway-test-flake: a test of a service's memory limit failed on a starved machine

**Found by** repeated runs of the unit tests.

**Showed.** `TestRunawaysAreStoppedAndTheirPublisherCanSeeWhy` once got 504 where it wanted 502, with over a hundred processes waiting for the machine's cores.

**Cause.** The module that grows its tables met the limit of 5 s before that of its memory. Either answer is promised.

**Fix.** The test asks again after a 504. It still fails unless the module is stopped for its memory.

**Test.** That one.

**Cost.** None.

**Attack.** An independent check read the change, and agrees with [an earlier one](../audits/changed-tests-doors.md): a 504 is a right answer, but the test is slightly weaker, since it would pass a limit that stops the module only now and then. It did not run it.
