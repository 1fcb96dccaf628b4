# goodput-falls-in-a-flood: starved boxes in a flood sometimes serve less than half of what they could

**Found by** the fault check, at `ae4e30d` and again at `da00ea83`.

**Showed.** Boxes with a sliver of one core are offered eight times their capacity, and must still serve half of it. In the whole check of `da00ea83`, on a busy machine,
they served 0.45 of it, and 0.26 after a pause. No answer was wrong or too old, and they recovered at once.

**Cause.** Not known. Both failures had measured a high capacity, about 900 reads a second, and so were offered more to refuse. But twice the flood did not bring it on, in one run.

**Open.** No fix was tried. It is not known to be new: six runs of the test with the pause, in turn on the same cores, gave 0.54, 1.37 and 0.67 at `903b918`, and 0.88, 0.87 and 0.84 at `abb60501`.

**Test.** `TestOverloadCostsOnlyTimeOrRefusals` and `TestAFloodThatBeginsInAPauseCostsNoMore` in `lab/faults` fail now and then. They are unchanged, and are not among those of `.ci/run`.

**Cost.** None.
