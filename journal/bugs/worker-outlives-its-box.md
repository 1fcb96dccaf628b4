# worker-outlives-its-box: a worker that was starting went on writing after the services had stopped

**Found by** repeated runs of the unit tests.

**Showed.** `TestACrowdOfFirstCallsStartsOneCopy` and `TestProgramsWithAStandingQueueLeaveAnotherItsTurn` each failed once in about 60 runs,
since their folders could not be removed.

**Cause.** Nothing ended a worker's start, or waited for it. One that found its folder gone made it again, and compiled the module afresh.

**Fix.** `Sandbox.Stop` gives up every start and waits for it, and a box calls it as its services stop.

**Test.** `TestNoWorkerIsStillStartingOnceTheSandboxHasStopped` in `internal/service/sandbox`, which fails without the fix.

**Cost.** None.

**Attack.** An independent tester stopped a real box eight times, once by a kill, from 0.02 to 3 s into a crowd of first calls to a new module. It
stopped within 1.1 s, no worker outlived it, none of its files changed afterwards, and the service ran after each restart.
