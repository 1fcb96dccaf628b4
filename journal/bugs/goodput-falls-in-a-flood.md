# goodput-falls-in-a-flood: starved boxes in a flood sometimes serve less than half of what they could

**Found by** the fault check, at `ae4e30d` and again at `da00ea83`.

**Showed.** Boxes with a sliver of one core are offered eight times their capacity, and must still serve half of it. In the whole check of `da00ea83`, on a busy machine,
they served 0.45 of it, and 0.26 after a pause. No answer was wrong or too old, and they recovered at once.

**Cause.** Goodput is the CPU that refusing leaves. In a profile of such a flood the six boxes had 0.42 of a core. A refusal took about 36 µs, over half of it in the kernel's
read and write, and a served read about 280. So at a capacity of 900, refusing takes 0.26 of the 0.42, and what is left serves little over half of capacity. If the machine
then slows by a quarter, that falls to about 0.26, by arithmetic. Both failures had measured such a capacity. A debugging log that made each refusal about 12 µs dearer
brought the failure on in all eight runs that had it, with shares of 0.13 to 0.37. Without it, six runs of the two tests' floods gave 0.58 to 1.24.

**Open.** One attempt failed. A refusal was given a ready-made body, and only one in eight asked the kernel how long its request had lain. That took 30 to 41 µs, against 36 to 44
without, in four runs of each. It is too little to tell from the noise, and was not kept. Preferring reads that are in memory was only reasoned about: a box keeps 8 MB there.
A box can't refuse for less than a read and a write, so some flood always takes all of its CPU.

**Test.** `TestKnownIssueRefusalsTakeTheCPUThatReadsNeed` in `lab/faults` offers three times the flood, and is expected to fail: it gave 0.21 to 0.35 in three runs.
`TestOverloadCostsOnlyTimeOrRefusals` and `TestAFloodThatBeginsInAPauseCostsNoMore` fail now and then. They are unchanged, and none of the three is among those of `.ci/run`.

**Cost.** None.

**Attack.** There is no fix to attack. An independent tester ran `TestOverloadCostsOnlyTimeOrRefusals` once on a busy machine, and it passed, at 0.64
and 1.43 of capacity.
