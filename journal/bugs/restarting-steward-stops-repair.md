# restarting-steward-stops-repair: one trusted box that keeps restarting leaves dead boxes unreplaced

**Found by** an independent tester of storage.

**Showed.** A trusted box was killed every 12 s. Two ordinary boxes died, and 120 s later a third of the versions still had two copies. 0.3.0 took 36 s.

**Cause.** Only a box's own steward could record it as silent, after 15 s of one run's probes. The leader replaced a steward only after 8 s of silence. The planner had the same fault.

**Fix.** [A steward is judged by its result](../stewards.md#a-steward-is-judged-by-its-result), and the next does what it leaves undone.

**Test.** `turns_test.go` in `internal/custody/repair`: each of three stewards restarts, pauses or is half cut off, and then two restart.

**Cost.** Stewards make twice the probes of reported boxes. That was not measured in a large network.
