# goodput-falls-in-a-flood: starved boxes in a flood sometimes serve less than half of what they could

**Found by** the fault check, at `ae4e30d` and again at `da00ea83`.

**Showed.** Boxes with a sliver of one core are offered eight times their capacity, and must still serve half of it. In the whole check of `da00ea83`, on a busy machine,
they served 0.45 of it, and 0.26 after a pause. No answer was wrong or too old, and they recovered at once.

**Cause.** Goodput is the CPU that refusing leaves. In a profile of such a flood the six boxes had 0.42 of a core. A refusal took about 36 µs, over half of it in the kernel's
read and write, and a served read about 280. So at a capacity of 900, refusing takes 0.26 of the 0.42, and what is left serves little over half of capacity. If the machine
then slows by a quarter, that falls to about 0.26, by arithmetic. Both failures had measured such a capacity. A debugging log that made each refusal about 12 µs dearer
brought the failure on in all eight runs that had it, with shares of 0.13 to 0.37. Without it, six runs of the two tests' floods gave 0.58 to 1.24.

A later trace of the gate's state found one more cost. [Rationing](../after-an-overload.md#refusals-can-take-the-whole-cpu) makes a refusal about a fifth dearer, and is the last resort. It began at a lag of 0.5 s,
as a pause or one collection brings, but went on while anyone waited 0.1 s, which on a starved box is always. So it lasted to the end of the flood.

**Fix.** In part. Rationing goes on only while the wait is as long as the lag that begins it. A gate that has no room doesn't ask the kernel how long a request has lain, and the refusal's body is written once.
The last two had been tried before, and dropped as too small to tell from the noise. But goodput is a remainder, so a tenth off a refusal is worth much more than a tenth.

To bring the failure on, a copy of the tests was told that capacity was 1.3 to 1.7 times what it had measured, as if the machine had then slowed. The two builds ran side by side:

| reads a second that were of use | needed | before | after |
| --- | --- | --- | --- |
| one site, without the ready body | 200 | **127** | **159** |
| after a pause | 375 | **368**, 512 | 492, 543 |

The unchanged tests then passed eight floods of eight on a busy machine, at 0.79 to 1.24 of capacity. In one, after a pause, 467 riders gave up, which was not traced.
In a later run of the whole fault check, at `d42c56bc` on a busy machine, one site's flood failed again, at 0.43. At `07e9bae6` the flood after a pause did, at 0.26, with the log now synced for each batch. Whether that had a part in it was not traced.

**Left open then.** A box can't refuse for less than a read and a write, so some flood always takes all of its CPU, and a machine that slows enough in mid-test still fails.
A crowd that asks again as soon as it is refused is such a flood: its requests are all late, so next to no large read is served. Giving every eighth turn to the newest request was only reasoned about.
It would keep a share of goodput, but have every refusal, and every small read, wait for seconds.

**Test.** `TestRationingEndsThoughAnOrdinaryOverloadGoesOn` and `TestAReadThatWouldBeRefusedAnywayCostsNoLookAtItsSocket` in `internal/read/admission` fail without the fix.
`TestRefusalsLeaveReadsTheirShareOfTheCPU` in `lab/faults` offers three times the flood, and was expected to fail: it gave 0.21 to 0.35 in three runs, and 0.64 in one since the fix.
`TestOverloadCostsOnlyTimeOrRefusals` and `TestAFloodThatBeginsInAPauseCostsNoMore` may still fail now and then. They are unchanged, and none of the three is among those of `.ci/run`.

**Cost.** None.

**Attack.** Before the fix, an independent tester ran `TestOverloadCostsOnlyTimeOrRefusals` once on a busy machine, and it passed, at 0.64
and 1.43 of capacity.
A later independent check saw that the two tests in `admission` fail without the fix. It measured no goodput.

## With the new front door

Reads got cheaper, so the capacity that `TestOverloadCostsOnlyTimeOrRefusals/site` measures rose by about a quarter, and its flood with it. Refusals got no cheaper.
On a very busy machine, where it needs 0.5:

| build | capacity | goodput over that |
| --- | --- | --- |
| `d1eb6364` | 270 to 367 | 1.01, 0.64, 0.81, 0.80 |
| [the new door](../front-door.md), which at first left the wait for rationing out of a read's lateness | 424 to 458 | 0.26, 0.31, 0.17, 0.12, with most answers late |
| with that mended | 340 to 475 | 0.13, 0.49, 0.20, 0.38 |
| a read is rationed before it is parsed, and one that is plainly late costs no look at its socket | 390, 366 | 0.64, 0.36 |

A copy of the test that offers 4,800 reads a second brings the failure on. Profiles and metrics of it showed three causes.

1. Once refusing fell behind, clients dialled more connections, up to 8,000 at one box. Their requests queued for seconds to be rationed, in order, so nearly all were too late to serve.
   Now, while that queue is over a second long, a request that has just come may pass it after every fourth turn. The rest wait longer.
2. A refusal just overflowed a stack of 8 KiB. Copying stacks took 15% of the CPU. With the refusal in a frame of its own that is 6 to 11%, and a connection's stack averages 11 KB, from 17.
3. The two starved boxes found each other slow, and sent their misses to other sites: 1,195 chunks before the flood, where `d1eb6364` sent for 23. Since `004f8f0e` there were none, in one run.

| build, on two busy cores | useful reads a second, of 4,800 |
| --- | --- |
| `d1eb6364` | 91 |
| the new door | 73 |
| with the smaller stack | 57: no gain alone |
| and a pass after seven turns | 230, 221 |
| **or after four** | 240, which is within the noise of that |

At the test's own load, `site` then gave 0.99, 1.25, 1.46 and 1.63, and 1.45 with `004f8f0e`. `network` gave 1.55, and the flood after a pause 1.88.
But `site` had also passed its one run just before these changes, at 0.81, and none of these runs of it measured a capacity over 376. At a capacity near 480 it may still fail.
`TestAShareOfNewRequestsPassesAQueueThatRefusingDoesNotClear` and `TestReadsThatPassTheQueueHaveAllTheGatesPlaces` test the rule.

## Mended

The runtime takes 128 ready sockets at a time, so a crowd that asks again queues in the kernel, where no timer's lag shows it. Every read was too late to serve, and yet rationing need never begin.
It now also begins when most reads have been too late for 2 s, and new requests pass its queue whenever that makes reads too late, not only past a second.

At 24 times capacity, goodput was 0.51 in one run before, and 0.63 and 1.15 after. At 8 times, `site` gave 0.75 at a capacity of 486, `network` 1.13, and the flood after a pause 1.27.
`TestReadsThatStayTooLateAreRationedThoughNothingLags` has the rule. The price is that such a box's refusals come later.
`TestACrowdThatAsksAgainAtOnceStillGetsItsShareOfLargeReads` in `lab/faults` has such a crowd, of 2,000 riders. In one run it was served 371 reads a second, at a capacity of 370.
