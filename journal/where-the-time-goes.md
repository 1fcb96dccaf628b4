# Where the time goes

## The question for real machines

Four hundred boxes show an ordinary box's messages, but not its handshakes, the busiest publisher's work, the depth of the ledger's tree or the preload.
4,000 had collapsed three times, and the cures had been tried only among 400 real boxes and 1,000 simulated ones. So: **do 4,000 stay up, and where does their time go?**
The smallest cluster that holds them is 100 machines of eight cores, with a tenth of the reads. A tenth more are rented, and the most robbed given back.

## The first table: `ba784d13`

The command is the one in [SCALE.md](../docs/SCALE.md#making-a-large-run): 4,000 boxes, 40,000 reads and 50 publishes a second. That is the full number of boxes, and a tenth of the full reads.
It is one run, which took 330 core-hours. [The lab's whole output](runs/4000-ba784d13.txt) has more. The machines were badly robbed: only 55 of 118 lost under a tenth of their time in the trial.
The plan refused that, so it now takes the least robbed and deals them less. 108 played, and lost 14% on average.

**The ledger stayed up for the first time, through every fault, and the lead never moved. But eight machines saturated in the first 30 s and never came back, and 10% of reads failed.**

| stage | half | 90% | last | the limit, and how it is counted | up to 90%: computing, in the kernel, sending, stolen, idle | waiting for a core, a disk | why the last were last |
| --- | --: | --: | --: | --- | --- | --- | --- |
| joining, s | 67 | 71 | 88 | 2: 144 handshakes of 1 ms and 4,000 entries of 20 µs for each box, on 864 cores | 22, 22, 5, 14, 36% | 47, 1% | a slower machine: 27% stolen |
| preloading 54 GB, s, by the 44 machines that took over 20 | 167 | 230 | 361 | 20: every box applies each of 200,000 records in 20 µs, and a publish costs the trusted boxes 4.5 ms | 28, 12, 3, 10, 48% | 26, 3% | a slower machine: the last two publishers shared theirs with 43 and 49 boxes, and lost 49% and 30% |

| phase: each machine's live p99, ms | half | 90% | last | up to 90%: computing, in the kernel, sending, stolen, idle | waiting for a core, a disk | the last tenth: idle, stolen, waiting for a core |
| --- | --: | --: | --: | --- | --- | --- |
| peak | 1,622 | failed | failed | 26, 23, 5, 16, 30% | 50, 7% | 6, 21, 85% |
| flash crowd | 1,065 | failed | failed | 25, 23, 5, 14, 32% | 48, 7% | 10, 19, 79% |
| deaths | 926 | failed | failed | 24, 23, 5, 13, 35% | 45, 6% | 13, 20, 74% |
| cut | 778 | failed | failed | 25, 23, 5, 12, 35% | 45, 6% | 9, 23, 79% |
| heal | 1,901 | failed | failed | 29, 25, 5, 11, 29% | 53, 6% | 23, 17, 59% |
| calm | 279 | 6,619 | failed | 23, 22, 5, 13, 38% | 40, 6% | 5, 17, 84% |

The shares are the kernel's own counts, and "sending" is its interrupts. "Waiting" is the share of the time in which some task did. Of a machine's eight cores the boxes took 2.8 and the lab 1.0.
The lab's links ran 30 ms late at p99, so these waits are not those of boxes with cores of their own.

| a single read when calm, on the 30 machines under 70% busy and 8% robbed (one read in 25) | share | typical, ms | slowest 1% | the limit |
| --- | --: | --: | --: | --- |
| on the box | 25% | 0.7 | 21 | 0.1: a wake-up and a send |
| in the site | 36% | 5.1 | 2,366 | 2: the site's round trip |
| in another site | 18% | 32 | 882 | 7 to 82: that, and one round trip to a copy |
| a name whose publish had failed | 21% | 632 | 1,431 | one round trip to the leader |

**An ordinary box took 6.9% of a core, where the limit is 0.4%:** ten reads at 235 µs, and 45 records at 40. It sent 135 messages and made 2.3 handshakes a second.
In 47 boxes' profiles, system calls were 23%, following the ledger 13%, reading the mesh 12%, riders 11%, the scheduler 10%, and the mesh's upkeep and look-ups 8%.

### What that says to do

**The machines were busy, so each box must do less.** Nothing waited long for a disk, or for a coordinator.

| finding | figure |
| --- | --- |
| Guesses were a tenth right. | 99 GB were fetched ahead, and 10 read. |
| Bytes were passed on too often. | 195 GB were served, 252 crossed between sites, and 512 moved inside them. |
| A box that is short of CPU can stick. | The busiest publisher stopped answering at 60 s, and grew by 7 MB a second to 2 GB. See [the convoy](convoy.md). |
| A slow lead is not gone round. | The site's slowest 1% above, at healthy boxes whose site-mates were on a saturated machine. |
| Trusted holders survey each other, all to all. | 140 to 400 messages a second each, among the 96 that this workload has. |
| The lab adds to an overload. | Its player doubled its CPU on saturated machines, at real-time priority, and three relays ran out of files. |

Five versions could not be read back after the run, at boxes on machines that were still saturated. The audit of the disks found no floor broken, and no read had wrong bytes.

**The plan had weighed reads too lightly.** A fit to the 99 machines that were not saturated gave 1.15 cores for a machine, 0.061 for a box, 0.117 more for a trusted one, 0.0032 for each read a second, and nothing for a site.
So a box costs what 19 reads a second do, where the plan had 88. Five of the eight saturated machines had parts of the busiest stadium. The plan now has these weights.

## The question for a second run

Since then a box sends fewer messages, guesses less, keeps its copies in a pack and runs on one thread when it is quiet. Handshakes, relayed messages and saturated machines showed only among 4,000.
So: **do the same 4,000 now stay up on every machine, and is an ordinary box within 60 messages, 0.2 handshakes and 3% of a core?** It has the same workload, and as many machines.

## The second table: `7ba041e7`

**No. They did not collapse, but the most robbed machines still saturated, 4.4% of reads failed, and all three figures were missed.** It is one run, which took 300 core-hours.
108 machines played, and lost 16% of their time. The lab's links ran 60 ms late at p99, so it called itself a bottleneck. [Its whole output](runs/4000-7ba041e7.txt) has more.
Many changes lie between the runs, and the machines differed, so no gain here can be put down to one change.

| | `ba784d13` | `7ba041e7` | aim |
| --- | --: | --: | --: |
| reads that failed with a box and a copy in reach | 10.0% | **4.4%** | 0.01% |
| publishes that failed, of 16,640 | 6,764 | **481** | |
| the median wait, ms | 26 | 9.2 | |
| the largest box, MB | 2,029 | **430** | 150 |
| an ordinary box when calm: messages a second | 135 | **131** | 60 |
| handshakes (0.43 at the peak, before any fault) | 2.3 | **1.7** | 0.2 |
| share of a core | 6.9% | **6.7%** | 3% |
| GB fetched ahead, and the share read | 99, 10% | 87, 20% | |
| times that the lead moved | 0 | 1, in the cut | |

| stage | half | 90% | last | the limit, as above | up to 90%: computing, in the kernel, sending, stolen, idle | waiting for a core, a disk | why the last were last |
| --- | --: | --: | --: | --: | --- | --- | --- |
| joining, s | 42 | 47 | 76 | 2 | 23, 23, 5, 14, 34% | 46, 2% | slower machines: 24% stolen |
| preloading, s, by all machines, of which most publish nothing | 0.9 | 182 | 395 | 20 | 27, 11, 3, 13, 46% | 24, 3% | the last publisher shared its machine with 47 boxes |

| phase: each machine's live p99, ms | half | 90% | last | up to 90%: computing, in the kernel, sending, stolen, idle | waiting for a core, a disk | the last tenth: idle, stolen, waiting for a core |
| --- | --: | --: | --: | --- | --- | --- |
| peak | 463 | 1,704 | failed | 22, 19, 5, 14, 40% | 35, 7% | 11, 34, 76% |
| flash crowd | 430 | 1,507 | failed | 21, 19, 5, 13, 42% | 33, 6% | 17, 26, 69% |
| deaths | 418 | failed | failed | 23, 20, 5, 13, 39% | 37, 7% | 37, 30, 46% |
| cut | 983 | failed | failed | 23, 20, 5, 14, 38% | 38, 6% | 13, 39, 73% |
| heal | 1,294 | failed | failed | 28, 22, 5, 13, 32% | 46, 6% | 5, 40, 86% |
| calm | 430 | failed | failed | 24, 20, 5, 13, 39% | 37, 7% | 7, 40, 83% |

Measured from outside in the deaths, the median machine used 67% of its CPU and the busiest 92%, and 36% and 49% of their memory.

**The wrong guess was that cutting the ledger's and the mesh's messages would halve a box's.** Chunks are now most of them: about 36 asks and 38 pieces of data a second, and 12 relayed,
for ten reads. The ledger is 13, gossip 9 and pings 6. So the next cut is in guessing and in passing on. Trusted holders still send 270 surveys a second each, and the leader 1,200 to 1,900 messages.

**The checker found promises broken.** No read had wrong bytes. None of these has been traced:

- Some 600,000 reads were refused or timed out with a copy in reach, most of them in the phases with starved or saturated boxes.
- At least one read got an old version 11.1 s after the new one was acknowledged. The checker prints only its first findings, so there may be more.
- At least 14 versions on a wiped box, behind a full uplink of 25 Mbit/s, still had only two floor copies 164 s later.
- One version timed out when it was read back after the run. So it was not shown to be safe.

## The question for a third run

The whole target needs 250 machines for about 25 minutes, which is over 800 core-hours, and 340 were left. So it was not run. It would also have failed, at ten times the reads that had just saturated a tenth of the machines.

[The causes of the second run's failures](inheriting-a-wait.md) have since been mended, and less is guessed. Going round a late box has shown no gain among 64 boxes, and hot starts and dials of silent sites matter only among hundreds of sites.
So: **with the same workload on as many machines, do starved boxes now serve their reads, and do healthy ones stop waiting for them?** None is rented to spare, since a trial foretells little of a machine's theft.

**The lab spoiled it, at a cost of 165 core-hours, before a read was played.** The machines lost 27% of their time in the trial. One with 50 boxes fell behind in the preload, at a load of over 100, and a minute after it one of its boxes
still marked its answers stale. The lab took that for a failure to start, and called the run off. It now says so, and goes on. The other machines had joined in about a minute, and the preload took under 230 s where it had taken 395.

What was left would not pay for 4,000 again. So the same question goes to 2,000 boxes on 62 machines, with half of the reads, objects and publishers, and as many publishes. That still has hundreds of sites, and relays.

## The third table: 2,000 boxes of `ddccbaa5`

**Most starved boxes now serve their reads, and no machine saturated. The waits are still eight times the aim.** It is one run, which took 98 core-hours. [Its output](runs/2000-ddccbaa5.txt) has more.
The machines were 47% busy and lost 14% of their time, and the lab's links ran 33 ms late at p99, so it called itself a bottleneck. With half of the boxes on less busy machines, **it can't be set against the runs above.**

| | measured | aim |
| --- | --: | --: |
| reads that failed with a box and a copy in reach | **0.23%** | 0.01% |
| the same, before any box is starved | about 1,700 of 6.3 million, nearly all at a restart | |
| live p99 when calm, and the median, ms | **205**, 4.7 | 25 |
| in the worst 5 s of the cut, and just after the heal | **447, 2,425** | 150, 500 |
| at the sites that are never starved, while others are | 295 | twice calm: 406 |
| publishes that failed, of 16,741, and their p99, s | 238, **7.9** | 1 |
| an ordinary box when calm: messages a second | **107** | 60 |
| handshakes | 0.17 | 0.2 |
| share of a core | **5.5%** | 3% |
| the median box, and the largest, MB | 96, **329** | 150 |
| GB fetched ahead, and the share read | 52, **21%** | half |
| times that the lead moved | 1, as its box was killed | 1 |

Measured from outside in the cut, the median machine used 52% of its CPU and the busiest 71%, and 26% and 37% of their memory.

**The checker found promise 4 broken 13,781 times.** The twenty that it printed are reads that timed out at one starved site. Probes after the heal, and in the starved minute, were not everywhere in 10 s.
It found no wrong byte, no client going backwards and no floor broken. [What the waits and failures were](inheriting-a-wait.md#what-2000-boxes-then-showed) is traced in part.

**The wrong guess was that one price would cut what is guessed at this size.** Each box fetched 26 MB ahead, where it had fetched 22, and chunks are still over half of its messages.
`sibling` is now the largest rule, and 13% of its bytes were read. Pricing is the next thing to mend here, and not the transport.

## The question before the whole target

The whole target can be paid for once: 250 machines for under half an hour. The fit above gives such a machine 7.2 of its eight cores, but it was made at a tenth of the reads, and may not hold at ten times that.
No machine has yet carried sixteen of this round's boxes at their full load. So: **does one have room to spare, and how long does each step of the run take?** 400 boxes on 25 machines answer that, and can be set beside the earlier run of 400.

## The fourth table: 400 boxes at their full load

**A machine has room only while it is not robbed.** Two builds ran once each, one after the other, on the same 25 machines, for 84 core-hours. Twenty of those went on machines that stood idle after the second run had ended early.

| | [`c1f9dc90`](runs/400-c1f9dc90.txt) | [0.3.0](runs/400-3984dbec.txt) | [`68fb47c8`](runs/400-68fb47c8.txt), before 0.3.0, on other machines |
| --- | --: | --: | --: |
| the machines' time that was stolen | 14% | 17% | 4% |
| how it ended | played to the end | stopped at 94 s, as collapsed | played to the end |
| reads that failed in the warmup | 0.9% | 7.0% | 0 |
| in the whole run, with a box and a copy in reach | **0.82%** | | 0.0008% |
| an ordinary box in the warmup: messages a second, and share of a core | 377, 15% | 512, 17% | |
| the largest box, MB | **520** | | 163 |
| the live p99 when calm, ms | **failed** | | [39](runs/400-68fb47c8.svg) |

So the worse figures than `68fb47c8`'s are at least partly the machines'. The lab's rule for a collapse counts tries, which this round's refusals cut short, so the failed reads are the fairer comparison.

Nearly all of the failures were on five machines. The three that were traced had lost 50 to 60% of their time for 40 to 70 s. There the boxes used as much CPU as when calm, failed most of their reads,
and grew threefold. Each was prompt again about 10 s after the theft ended. Promise 4 was broken 145,350 times, and no byte was wrong.

Measured from outside, the median machine used 71% of its CPU in the flash crowd and 64% when calm, and the busiest 84% and 80%. The boxes took 2.4 cores of a machine, and the lab 1.0.
The profile is flat: system calls are 28%, the scheduler 11%, and no function of the product's is over 1% by itself. Of 96 GB fetched ahead, 36% were read.

## The questions for the last runs

**The whole target was not run.** The run with few readers comes before it, and has not passed. The plan also finds 250 machines 115% full, where it found those 25 machines 122% full, and their busiest 220% where it found 158%.
So it would show robbed machines saturating, which the 400 have shown for a twentieth of the price. And its steps add up to about 1,540 s, of the 1,650 that could still be paid for.

1. **Do 4,000 boxes with few readers break no promise, once starved boxes keep their goodput and less is guessed?** It takes 128 machines, since 108 saturated.
2. If they stay up: **how much more does a box cost at its full load among hundreds of sites than among 59?** That says how many machines the whole target needs. The same machines hold half of it: 2,000 boxes, with all of its objects and publishes.

## The fifth table: 4,000 boxes of `b9c5dd83`, with few readers

**They stayed up, and no machine stayed saturated. But 0.8% of reads failed, and promise 4 was broken 100,521 times.** It is one run, on 128 machines that lost 16% of their time, for 263 core-hours.
[Its output](runs/4000-b9c5dd83.txt) has more. `7ba041e7` had 108 machines, so the gains in failures and waits are partly the machines'.

| | `7ba041e7` | `b9c5dd83` | aim |
| --- | --: | --: | --: |
| reads that failed with a box and a copy in reach | 4.4% | **0.80%** | 0.01% |
| the same, before any box is starved | | about 0.25% | |
| the live p99 when calm, ms | failed | **231** | 25 |
| at the sites that are never starved, while others are | | **5,964** | twice calm |
| an ordinary box when calm: messages a second | 131 | **81** | 60 |
| handshakes | 1.7 | **0.26** | 0.2 |
| share of a core | 6.7% | **5.4%** | 3% |
| the largest box, MB | 430 | **273** | 150 |
| GB fetched ahead, and the share read | 87, 20% | 21, **31%** | half |
| **reads that left their site when calm** | 15% | **28%** | |
| the preload, s | 395 | 150 | |

**Guessing less has a price.** A quarter of the bytes are fetched ahead, and twice as many reads leave their site. Both shares are far over 1%, so the p99 is a far read's either way, but the typical rider waits longer.
**The wrong guess was that fewer messages would cut a box's CPU as much.** Messages fell by 38%, and CPU by 19%.

| a calm read, by its machine's theft in those seconds: median and p99, ms | from the box | the site | another site | all: p99 |
| --- | --: | --: | --: | --: |
| under 5% | 1, 3 | 4, 29 | 25, 257 | 126 |
| 20 to 40% | 1, 69 | 9, 143 | 37, 306 | 195 |
| over 40% | 4, 1,270 | 24, 1,240 | 72, 3,199 | 1,832 |

Those are one read in forty, of the reads that succeeded. Even where nothing is stolen the p99 is five times the aim.

**Starved sites did worse than among 2,000.** Three quarters of the failures were in the starved minute, where over a third of those boxes' reads failed, against an eighth. A box needs 5.4% of a core and is given 5%.
About twenty sites failed over 60%, most of them on machines that were not robbed. So [the bounds at a starved box](a-starved-box.md) did not stop them tipping, and may have made it worse at this rate, as may the far reads. That was not told apart.

## The sixth table: two prices, at the full load

The 28% asked for a comparison, which was not written down beforehand. The same machines played four networks of 400 boxes at once, on 32 machines each, for 239 core-hours.
Two had `86e73020` as built, and two had it with waste counted once, and `reachableShare` at its former 4%. All lost 15 to 18% of their time. [The outputs](runs/400-86e73020.txt) have more.

| | as built | the former price |
| --- | --- | --- |
| the calm p99, ms | 205, 328 | 258, 426 |
| reads that left their site when calm | 1.4, 1.4% | 1.5, 1.5% |
| an ordinary box: messages a second | 257, 262 | 272, 264 |
| GB fetched ahead, and the share read | 58, 57; 47, 48% | 55, 54; 46, 47% |
| reads that failed with a box and a copy in reach | 0.016, 0.31% | 0.31, 0.19% |
| the largest box, MB | 242, 262 | 274, 234 |

The two don't differ by more than their runs do, so the price stays as built. This says little of 4,000 with few readers, where far more routes are relayed.
Both fetch 40% less ahead than `c1f9dc90` did, which leaves the deleted hint for siblings as the likely cause. All four broke promise 4, and no other.

## The seventh table: half of the target, with `c0e78658`

**2,000 boxes served 103 million reads, 200,000 a second, through every fault, and stayed up. 0.93% failed, and promise 4 was broken 806,208 times.** It is one run on the same 128 machines, which lost 14% of their time, for 259 core-hours.
[Its output](runs/2000-c0e78658.txt) has more, and [SCALE.md](../docs/SCALE.md) the aims.

| a calm read, by its machine's theft in those seconds: median and p99, ms | share | from the box | the site | another site | all: p99 |
| --- | --: | --: | --: | --: | --: |
| under 5% | 44% | 1, 23 | 5, 106 | 46, 383 | 82 |
| 5 to 20% | 33% | 1, 96 | 7, 248 | 52, 708 | 193 |
| 20 to 40% | 16% | 3, 1,440 | 15, 1,248 | 87, 2,577 | 1,361 |
| over 40% | 7% | 25, 10,604 | 77, 4,968 | 310, 16,832 | 8,178 |

Those are one read in 150, of the reads that succeeded. Two machines that lost up to 63 and 70% of their time had a third of all the failed reads, and most refusals came while a machine was losing half or more.
One machine's disk stalled again and again. A box there still had 40 KB above its floor as the clock started, which the lab counts as a violation. The largest box reached 1,030 MB, on a machine whose records were too large to fetch, so that is not traced.

**The wrong guess was that a box would cost more among hundreds of sites.** When calm it took 13.7% of a core, just as among 400, and the machines were 60% busy where the plan had said 125%.
The run took 825 s from its start to its verdict. So the whole target would probably have fitted on 250 machines, and in the time that could be paid for, and the reasons above for expecting otherwise were wrong.
It would probably have missed its aims as this did. By then 154 core-hours were left.

## The fifth and seventh runs, side by side

Each column is one run on 128 virtual machines of eight cores, which also ran the clients and links. **The machines lost 14 to 16% of their time, and some over half for a minute,**
so the lab called itself a bottleneck. Their speeds differ by up to a factor of two. The second run ends with a tenth of the boxes starved, which caused three quarters of its failures.

| | 2,000 boxes, 200,000 reads a second | 4,000 boxes, 40,000 | aim |
| --- | --: | --: | --: |
| build | `c0e78658` | `b9c5dd83` | |
| wrong bytes, floors broken, clients gone backwards | 0 | 0 | 0 |
| violations of promise 4 | **806,208** | **100,521** | 0 |
| reads that failed with a box and a copy in reach | **0.93%** | **0.80%** | 0.01% |
| median wait when calm, ms | 3.8 | 6.2 | |
| live p99 when calm | **4,588** | **231** | 25 |
| the same, of reads served while their machine lost under 5% | **82** | **126** | |
| in the worst 5 s of the cut | **failed** | **3,506** | 150 |
| just after the heal | **failed** | **2,425** | 500 |
| every probe served everywhere in 10 s | **no** | **no** | yes |
| p99 of publishes, faults included, s | **2.9** | **4.0** | 1 |
| the median box and the largest, MB that can't be reclaimed | 132, **1,030** | 95, **273** | 150 |
| a calm box's messages a second, and share of a core | 289, 14% | **81, 5.4%** | 60, 3% with few readers |
| measured from outside when calm: CPU of the median machine, and the busiest | 59%, 80% | 50%, 66% | |
| memory, with the page cache | 54%, 81% | 32%, 48% | |

Both builds had [bounds at a starved box](a-starved-box.md#taken-back) that this one lacks, so it may fail more.
Most failures were on robbed machines, whose boxes refuse reads until the theft ends. Without theft the p99 would still miss: 1.7% of calm reads leave their site in the first run, and 28% in the second.
Three of 4,000 collapsed, and 400 boxes on machines that lost 4% broke no promise, with a calm p99 of 39 ms.

## The eighth table: the whole target, with `1a950c4d`

An independent check made this run, on 225 machines. It collapsed in the warmup: machines began to fail over a tenth of their reads at 20 s, first robbed ones, and then any with little idle time.

**From the trial to the last summary took 484 s. The limit is about 150:** the trial's 20, the limits below, and 105 s of reads. The shares are the kernel's counts, and "sending" is its interrupts. "Waiting" is the time in which some task did.

|stage, s|half|90%|last|the limit, and how it is counted|up to 90%: computing, in the kernel, sending, stolen, idle|waiting for a core, a disk|why the last were last|
|---|--:|--:|--:|---|---|---|---|
|making the reads|13|17|25|2.5: the same work on all cores|12, 7, 0, 1, 79%|1, 0%|17% stolen|
|joining|31|35|39|0.5: 144 handshakes of 1 ms and 4,000 entries of 20 µs a box, on 1,800 cores|17, 19, 5, 11, 48%|30, 1%|35% stolen; all join through one box, and 13,860 tries failed|
|preloading 143 GB, by 41 machines|179|182|201|10: each box applies 200,000 records of 20 µs, and a publish costs 4.5 ms|29, 14, 3, 5, 49%|25, 2%|52% stolen|
|flushing|20|20|20|13: fixed waits|4, 5, 2, 4, 86%|4, 0%|none|
|playing|123|134|146|105: the clock|27, 25, 6, 8, 34%|46, 3%|43% stolen, and reads still held|

What the preload's idle time waited for was not measured. Its leader used one core.

|playing|a machine's failed reads: half, 90%, last|a read in the middle 5 s: typical, slowest 1%, ms|up to 90%, as above|waiting|the last tenth: stolen, idle|
|---|---|---|---|---|---|
|0 to 30 s|0, 0, 26%|19, 1,344|16, 16, 4, 9, 55%|22, 4%|40, 24%|
|30 to 60 s|0.1, 16, 86%|35, failed|28, 27, 6, 9, 30%|48, 4%|26, 8%|
|60 to 105 s|13, 64, 89%|549, failed|36, 33, 7, 6, 18%|64, 2%|19, 4%|

|a read at 60 to 80 s, at a box that was well, unrobbed and seldom queued for a core (1,242 sampled, so rough)|share|typical, ms|slowest 1%|the limit|
|---|--:|--:|--:|---|
|on the box|37%|0.6|270|0.1: a wake-up and a send|
|in the site|41%|5.3|260|2: the site's round trip|
|in another site|22%|44|2,160|4 to 82: that, and one to a copy|

**Cores were what was short.** No uplink was over 60% full, and disks kept tasks waiting 2% of the time. A box took 18% of a core, where the limit is 2.6% (100 reads of 235 µs, and 50 records of 40).
It sent 500 messages a second, three quarters of them chunks, asks and relays.

Four things made the collapse, and each now shows on one machine:

1. A late box took on reads without bound. 229 boxes passed 400 MB. In their dumps 52% of all goroutines waited for the fetcher's lock, which adds nothing to the lag that the gate went by.
2. The leader's log waited behind its readers' locks, and it kept the lead. Publishes took up to 27 s, and a third of the boxes lost freshness.
3. A stadium of 136 boxes failed as one, and had 31% of the failures.
4. Well boxes waited seconds for starved holders: their far reads' p99 went from 200 ms to 5,380.

The lab kept a machine tipped, too. Its player went from 0.6 to 1.8 cores on retries, and `plan` dealt machines 1,143 to 2,348 reads a second.
