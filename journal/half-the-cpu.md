# Half the CPU: what was reached, and what stands in the way

**Problem.** Cores ran short [among 4,000 boxes](where-the-time-goes.md#the-eighth-table-the-whole-target-with-1a950c4d). A calm box was to take 0.6 of 0.4.0's CPU, mostly by rebuilding the path of a miss.

**Result: 0.77 on one machine, 0.86 to 0.93 among 400 boxes, and about 0.92 with riders on HTTP/2. The aim is missed.** The wrong guess, ours too, was that the fetch machine was the cost. It was a twentieth of a box.
The builds below are `1a950c4d` (old) and `12f1e6da` (new).

| | old | new | aim | what stands in the way |
| --- | --- | --- | --- | --- |
| a calm box, % of a core | 9.6 to 9.9 | 7.0 to 8.0 | 5.8 | [The profile is flat](the-door-again.md), and [a message costs about twice bare Go's](cost-of-a-message.md). |
| the first two minutes, among 400 | 11.5 | 10.2, 10.0 | half | Most chunks that come then [are guesses](transfers.md#what-stands-in-the-way), whose rules were left alone. |
| a far read: messages, µs | about 20, 4,900 | 16 with no relay, about 3,800 | 6, 2,500 | One message for an answer was built. It [adds 7 ms to such a read](transfers.md#one-message-for-an-answer-built-and-not-kept). |
| a read from a site-mate, µs | 835 | 650 to 700 | 450 | Two messages and three wake-ups are two fifths, and the front door a quarter. |
| following the ledger, % of a core | 1.9 | about 1.4 | 0.6 | [The entries take 0.5, and a promise needs two syncs a batch](deferred-batches.md#what-stands-in-the-way). |
| p99 over nginx's, unseen | 0.14 to 0.22 | 0.13 to 0.21 | 0.55 | Met, but 0.4.0 met it here too. The workloads on which that gave 0.61 to 0.82 are not ours to play. |
| CPU over nginx's | 1.8 to 2.1 | 1.7 to 1.9 | 1.5 | As for the calm box. Most reads here were hits already. |
| bytes over nginx's | 1.04 to 1.35 | 1.05 to 1.35 | no more | Met. |

The third to fifth rows were not measured in one way for both builds. Their old figures are an independent check's trace, with relays, on a slower day. So they overstate the gain, which the twins below give.

## Each change by itself

A *twin* is two stadiums with the same reads at once, each with its own build. Each entry has its runs, the worse ones too.

| change | CPU with it, over without | costs |
| --- | --- | --- |
| [Small objects stay in memory](small-objects.md), with the mend that this needed | 0.93 to 0.98; hits rose from 38 to 59% | 10 to 20 MB; more first reads wait for a sync |
| [A leaf defers batches](deferred-batches.md) | 0.93 to 0.96 | up to 0.4 ms for a read of a new version |
| [One request for a short far read, or several guesses](transfers.md#one-request) | 0.93 to 0.98 when cold | up to 2 ms at the cold p99 |
| [A lock for each version](transfers.md#transfers) | 0.97 to 1.04 when calm; a half to a third for a busy box's miss | 700 lines |
| [Timers that rang for nothing](the-door-again.md) | 0.97 to 0.98 by HTTP/2 | none seen |
| [Links with no lock, and fewer probes](cost-of-a-message.md) | no change | |

Our own TLS records and our own check of signatures would have saved about 3% and 1.5%. Both are kept as patches. They would put code of ours at the root of trust, in place of Go's.

## On one quiet machine

The builds took turns, the old one first. The first load is [the corner of the target](cost-of-format-7.md), on six cores.

| three runs | old | new |
| --- | --- | --- |
| a box's share of a core, % | 9.67, 9.85, 9.61 | 7.03, 7.46, 7.99 |
| its messages a second | 268, 264, 264 | 223, 217, 217 |
| its wake-ups | 623, 619, 621 | 547, 550, 536 |
| median wait, ms | 3.4, 3.4, 3.4 | 0.7, 0.8, 0.9 |
| p99 | 25.9, 26.3, 26.4 | 25.6, 25.1, 23.9 |
| stale reads, of 32,684 | 30, 33, 36 | **45, 37, 42** |

The lab called itself a bottleneck in the old build's first two. Stale reads may have risen by a quarter. Half an hour of changes earlier, the same runs gave 50, 39, 38 against 34, 38, 40.

A crowd on a rewritten object, behind links of 10 Mbit/s, had [seemed worse](transfers.md#transfers) on shared cores. In nine quiet runs of each, its p99 was 477 to 699 ms at `4045cec2`, and 433 to 580 after the changes.

### Two unseen workloads

[`derby.py`](../lab/workloads/derby.py) and [`washout.py`](../lab/workloads/washout.py) are by a model that had read only the brief and the format. Of their reads, 13 to 15% are a site's first.
Nobody who changed the code saw them. They had been played once before, by 0.4.0 and `4045cec2`, to try the scripts. In each turn four networks ran at once, by HTTP/2 on packet links: a build's on ten cores each, and nginx's on six.

| seeds 1, 2, 3 | old | new | nginx, in the new build's turns |
| --- | --- | --- | --- |
| the derby: p99, ms | 14.3, 12.7, 12.9 | 14.0, 11.2, 11.0 | 65.2, 67.2, 64.5 |
| MB between sites | 1,199; 1,271; 1,238 | 1,189; 1,233; 1,238 | 911; 963; 919 |
| CPU, s | 62.3, 63.1, 58.5 | 59.3, 57.6, 55.2 | 33.3, 33.0, 31.3 |
| a publish's p99 | 182, 186, 169 | **217**, 180, **204** | 23, 24, 23 |
| the washout: p99 | 9.7, 9.2, 7.9 | 9.4, 8.4, 7.4 | 56.2, 56.5, 56.0 |
| MB between sites | 909, 884, 895 | 922, 878, 888 | 875, 810, 810 |
| CPU, s | 65.5, 68.3, 63.6 | 63.2, 60.6, 56.3 | 33.8, 33.8, 31.2 |
| a publish's p99 | 109, 116, 94 | **135**, 108, **109** | 29, 16, 15 |

No read failed, and no promise was broken. Both builds gave 141 or 142 stale reads in all.

### A starved site is no better, and perhaps worse

Four boxes had 0.21 of a core between them, a third of what they take at the trial's own rate. Clients left after 10 s.

| reads left with no answer, %, three runs | `4045cec2` | new |
| --- | --- | --- |
| at the trial's own rate, about 2,200 a second before and 2,700 now | 50, 4, 17 | 10, 34, 33 |
| the same, in nine more runs | 0 to 11, and once 57 | 0 to 64, and over 10 in seven |
| at 2,500 | 13, 22, 13 | **27, 30, 36** |
| at 3,000 | 61, 32, 12 | 35, 35, 33 |
| at 3,500 | 82, 49, 49 | 45, 37, 51 |
| the largest box, MB | 98 to 178 | **130 to 225** |

So [the bug is open again](bugs/starved-box-neither-answers-nor-refuses.md). A likely cause is that more reads are hits, which are never refused, so less can be shed. That was not isolated.

## The question for real machines

One machine holds 24 boxes at the target's load. It has no site of 57, no cold minute among 59 sites, and relays only by a setting. So it can't say:

1. Does a box among hundreds take 0.6 of 0.4.0's CPU when calm, and half in the cold first minutes?
2. At the whole target's density, 16 boxes to a machine of eight cores, does the network stay up through the flash crowd, the kills and the cut?
3. Where do the slowest 1% of reads then wait?

The smallest cluster that answers these has 400 boxes on 25 machines, with three spares and one that gathers. Both builds play on the same machines, in turn.
The scripts are first rehearsed with 64 boxes on four.

## 400 boxes

**The answers: no; yes, for both builds; and mostly on robbed machines.** The workload is [the target's](../docs/SCALE.md#the-workload), with `--boxes 400 --objects 40000 --machines 25 --publishers 20 --disk-factor 3.3 --calm 100s`.
Each run took the 25 least robbed of 28 machines, whose speeds differ. The lab called itself a bottleneck in all. A second run of the old build never began, through a slip in our script, which wasted 40 of the 175 core-hours.

| | [old](runs/400-1a950c4d.txt) | [new](runs/400-12f1e6da-first.txt) | [new, again](runs/400-12f1e6da-second.txt) |
| --- | --: | --: | --: |
| time stolen, % | 8.5 | 7.0 | 8.3 |
| an ordinary box's share of a core in the warmup, % | 11.5 | 10.2 | 10.0 |
| when calm | 12.1 | 10.4 | 11.3 |
| its messages a second when calm | 213 | 187 | 196 |
| calm live p99, ms | 76 | 38 | **152** |
| the same, while the machine lost under 5% | 49 | 27 | 35 |
| wrong bytes, floors broken, clients gone backwards | 0 | 0 | 0 |
| violations of promise 4, all refusals | 700 | **1,981** | 101 |
| reads that failed with a box and a copy in reach, % | 0.011 | **0.022** | 0.007 |
| p99 of publishes, faults included, ms | 637 | **1,788** | **1,085** |
| the median box and the largest, MB | 112, 217 | **132, 285** | **133, 282** |

- **Five sixths of the middle run's violations were on one machine, whose disk stopped for about 10 s.** It had CPU to spare. Its boxes refused reads, some of them of names that had not changed.
  Whether the new waits for a sync made that worse is not known, since no disk stopped so long in the old build's run. The others came in 5 s in which their machine lost over 5%, though the verdict's own rule finds CPU to spare for 89 of the last run's.
- About 1,000 of each run's failures were refused connections as killed boxes came back.
- The slower publishes were not traced. The leader moved once in each new run, and not in the old one.
- The gain is smaller than on one machine, since a warm box already had 72% hits. Writing and syncing demand copies took 10 and 6% of the new build's few calm profiles, and 5% of the old one's.

### Where the time went

This is the first new run. **It took about 535 s, and the limit is about 470:** 451 s of reads, 13 of fixed waits, and the limits below. The shares are the kernel's counts, and "sending" is its interrupts.

| stage, s | half | 90% | last | the limit | up to 90%: computing, in the kernel, sending, stolen, idle | waiting for a core, a disk | why the last were last |
| --- | --: | --: | --: | --- | --- | --- | --- |
| making the reads | 1.7 | 2.9 | 3.2 | 0.3: that work on all cores | 13, 4, 0, 0, 83% | 1, 0% | not theft; not traced |
| joining | 5.9 | 7.4 | 8.3 | 0.3: 144 handshakes of 1 ms a box | 14, 17, 4, 7, 57% | 22, 2% | all join through one box |
| preloading 40,000 objects | 45 | 47 | 48 | 2.5: each box applies each record in 20 µs, and a publish costs 4.5 ms | 21, 18, 4, 7, 51% | 24, 4% | not theft; not traced |
| flushing | 12 | 12 | 12 | fixed | 4, 5, 2, 4, 86% | 3, 1% | none |
| playing | 453 | 453 | 453 | 451: the clock | 18, 15, 4, 7, 55% | 19, 5% | none |
| the closing audit | 6.1 | 6.7 | 7.1 | not counted | 5, 6, 1, 2, 86% | 5, 2% | none |

| live reads, ms | typical | slowest 1% | the same, under 5% stolen | cores of a machine: boxes, player, links |
| --- | --: | --: | --: | --- |
| warmup | 1.4 | 128 | 45 | 1.7, 0.7, 0.4 |
| flash crowd | 0.6 | 42 | 35 | 1.8, 0.8, 0.4 |
| kills | 0.6 | 45 | 32 | 1.8, 0.8, 0.4 |
| cut, with the stopped disk | 0.8 | 197 | 1,218 | 1.9, 0.8, 0.4 |
| after the heal | 0.8 | 140 | 83 | 2.3, 0.9, 0.5 |
| calm | 0.6 | 38 | 27 | 1.8, 0.8, 0.4 |

| a calm read | share | typical, ms | slowest 1%, under 5% stolen | the limit | share of the slowest 1% of all |
| --- | --: | --: | --: | --- | --: |
| on the box | 81% | 0.6 | 4 | 0.1: a wake-up and a send | 16% |
| in the site | 19% | 6.7 | 45 | 2: the site's round trip | 53% |
| in another site | 0.6% | 38 | 128 | 4 to 82: that, and one to a copy | 30% |

Of the slowest 1%, 64% were on a machine that was losing over 5%, 56% had over 64 KB, and half were a site's first read of those bytes. Machines were over half idle, and yet tasks waited for a core a sixth of the time.
So the tail is theft first, and distance second. Less CPU at a box would shorten neither by much.
