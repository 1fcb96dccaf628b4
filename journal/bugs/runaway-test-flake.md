# runaway-test-flake: a test of a service's memory limit failed on a starved machine

**Found by** repeated runs of the unit tests.

**Showed.** `TestRunawaysAreStoppedAndTheirPublisherCanSeeWhy` once got 504 where it wanted 502, with over a hundred processes waiting for the machine's cores.

**Cause.** The module that grows its tables met the limit of 5 s before that of its memory. Either answer is promised.

**Fix.** The test asks again after a 504. It still fails unless the module is stopped for its memory.

**Test.** That one.

**Cost.** None.
