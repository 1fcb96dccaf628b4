# labs-excuse-refusals: the lab and the simulation at size took no refused read for a violation

**Found by** reading them, with [blind-judges](blind-judges.md).

**Showed.** A workload in which every read was refused would have broken no promise, if the probes were answered. `lab/scale` held a box to nothing
while it was cut off, and no reader's refusal against any box.

**Cause.** Overload can explain a refusal, so all were excused. And the simulation knew only who could reach the publishers.

**Fix.** In both, a box owes a read any version that it must have heard of and that has a floor copy on its side of a cut. The lab doesn't excuse overload. The simulation,
which can see a box's gate, excuses a refusal while that is shedding load, as it did for probes. A download that is still coming when its client gives up is only slow.

**Test.** `TestNeedlessRefusalsAreCaught` in `lab/bench/check` and `TestTheSmallSideOfACutOwesWhatItHeardOfAndHas` in `lab/scale/world` plant violations, which
the old rules miss.

**Cost.** `tidewater-lab run` now fails on a workload that overloads the boxes. Reports from before this say "no violation" by the older rule.

**Attack.** An independent check saw each test fail with its new rule taken out. By reading, the lab's judge only gained a rule. The simulation's now excuses a refusal for 2 s after an overload, which
[was judged apart](../audits/changed-tests-doors.md). It ran no workload.
