# Pools and turns

## The problem

At 4,000 boxes, those that were short of CPU did not slow down: they tipped over, and grew to 1.6 GB. [The gate](overload.md) had no limit until a timer was 100 ms late, so the queue formed wherever
nobody counted: at the fetcher's lock, in the port's patient line, and among reads that waited for a late link. [An earlier bound](a-starved-box.md) was taken back, because it cost a flood's goodput.

**The trial.** Four boxes share a core, and are read at the rate that takes two thirds of it: 1,900 to 3,000 a second, 60% of them hits. Then each is stopped for most of every 50 ms.
Clients are *plain*, or *retry* as the lab's do. *Goodput* is the share of reads that are served within 3 s, over the share of the CPU that is left. It can pass 1, since hits are cheap.
Each figure is one run of 8 to 10 s, after as long an onset, on a machine whose other cores were full. A site near its limit tips by chance, so differences under about 0.3 show little.

## The design

A fixed number of places can't be the whole answer. A healthy box with far misses needs hundreds, and one with 3% of a core can finish eight. So there are two bounds.

- **Places** bound what waits for others: 4,096 misses, and 4,096 reads that wait for the ledger.
  At first a read that joined another's start was free. Behind a late link 13,000 did, and the box still reached 1,143 MB.
  And only 2,048 different starts could be awaited, until an independent check found 952 of 3,000 patient reads refused at the start of a cut.
  It also found that reads which waited for a thin uplink kept their places from those that a site-mate could answer. So when places run out, whoever has waited 3 s gives way.
  With all 4,096 in use behind a late link, a box of 78 MB reached 606, so an overload has only half.
- **Turns** bound what is begun. A round is the time that a byte takes through a pipe and the runtime's poller, which is behind every socket that is ready. Each round begins only so much of each kind.
  What is in hand always runs, so new misses get just the CPU that is left, and no threshold decides when that starts.

The turns still follow a measurement, which is the length of the rounds that they themselves make. I could not do without it: no fixed number suits both a whole core and a thirtieth of one.

## What was tried

Each row has the changes of those above it, unless it says that it was dropped.

| | plain, a third | retrying, 45 to 50% | |
| --- | --: | --: | --- |
| before | | 0.57 | 48% got no answer. A box grew from 67 to 141 MB. |
| turns and places, with 64 requests in a round | 0.26 | 0.48 | Misses kept their turns while requests queued behind them. |
| 512 requests in a round | 0.58, 0.56 | | Rounds of 300 ms answer in gusts. The client closes what it can't keep, and dials again. |
| a burst of jobs shares a few goroutines | 0.65 | 0.24 | Growing stacks fell from 10% of the CPU to 6. |
| 32 requests in a round; misses yield to them; newcomers wait behind them; places shrink with the turns; no patient line | 0.83 | 0.80 | A box with spare time had sent a site-mate a second's work. |
| a request waits with no goroutine; misses and patient reads are screened; ready answers for `Prefer`; fewer reviews; the port's line is 128 in any overload | 0.70 | 0.72 | No gain shown. Stacks were 3%. |
| no standing orders | 1.07 | 1.14 | They and their messages had been a fifth of some boxes' CPU. |
| dropped: the port's line is short only while connected riders wait 250 ms | | 1.08 | 5,000 newcomers stood in line, and 12% of refusals were late. |
| **the port's line is short once newcomers keep being lost in it** | | 1.92, 1.76 | |
| dropped: a long round cuts the turns only if the mean is long too | | 0.99 | |

The fault check's floods and the strangers' attacks refuted six of those choices.

| choice | what it broke | now |
| --- | --- | --- |
| All costly reads yield for seven rounds in eight. | At 24 times capacity, goodput was 0.37 of capacity, where 0.5 is asked. | Hits never yield, and refusals earn turns. |
| The kernel drops newcomers in any overload. | At 8 times capacity, dials that had been dropped used up the test's files. | Only once they are lost in line. |
| In an overload, a newcomer who has waited 2 s is refused and closed. | A crowd of 5,000 that asks again at once dialled for ever, and the test ran out of files again. | It is begun, and refused on a connection that stays open, unless the line keeps its length. |
| 32 requests in a round, whenever rounds take 25 ms. | Beside 12,200 strangers, connected riders waited 1 s. | Requests have a scale of their own, which aims at 60 ms. That took a crowd's goodput to 0.47, until turns were earned by the number of refusals, and not by the round. With one set of turns for 48 refusals, a site at 8 times capacity gave 0.52, so it is one for 32. |
| No patient line. | Beside strangers who ask to wait, a new rider's p99 was 700 to 1,400 ms, and not 200. | It stays, with the other line's deadline, and takes nobody in an overload. |
| Rounds show every overload. | 8,000 strangers who never read fill the port's memory while cores are idle. New riders waited 2 s. Making long reads yield to newcomers gave 1.8 s. | A port that is evicting refuses long reads that have lain: 0.4 s, as before. |

## As built

One run each, of 8 s. The program that stops the boxes could not hold them to a fifth. A calm box had 65 MB.

| CPU left | clients | served in 3 s | goodput | refused, and over 3 s | no answer | largest box, MB | well again in |
| --: | --- | --: | --: | --: | --: | --: | --: |
| 51% | plain | 86% | 1.68 | 14, 0% | 0 | 85 | 0 s |
| 49% | retrying | 89% | 1.80 | 12, 0% | 0 | 82 | 0 s |
| 38% | plain | 59% | 1.55 | 39, 2% | 0 | 91 | 1 s |
| 34% | retrying | 47% | 1.37 | 29, 10% | 11% | 93 | 3 s |
| 28% | plain | 31% | 1.12 | 26, 7% | 10% | 101 | 2 s |
| 26% | retrying | 4% | **0.16** | 7, 6% | 69% | 122 | 3 s |

So with about a quarter of its CPU, and clients that retry, a site still tips, though it stays small and comes back. Earlier builds gave 0.53 and 0.74 there.
Below a half, not every refusal comes within 3 s.

A healthy site was timed twice with each build, on a crowded machine. A mixed read took 285 and 250 µs, where it had taken 253 and 238, and its p99 was 26 and 19 ms, where it had been 9 and 11.
[That was mostly noise](#what-the-gate-costs-a-healthy-site). A hit took 27 and 34 µs, against 32. Of a cold burst of 3,000 none was refused, where the old gate once refused 514.

## What the gate costs a healthy site

Those p99s were each the worst of four seconds, which goes from 8 to 50 ms with either build. So two sites ran at the same time, each on a core of its own, and changed builds between runs of 10 or 12 s.

| over 0.4.0, at 2,000 to 3,500 reads a second | CPU | the median second's p99, ms: 0.4.0, and this |
| --- | --- | --- |
| as first built | 1.03, 1.02, 1.04, 0.98 | 6, 6; 5, 4.5; 7, 7; 6.5, 6 |
| with [cheaper rounds, timers and guesses](the-door-again.md) | 0.89, 0.93, 0.99, 1.00 | 9.2, 7.5; 6.0, 5.6; 5.7, 5.8; 7.7, 6.9 |

No request or read waited for a turn, even with two busy loops on the site's core. The gate was 0.55% of a box. Its rounds also woke the runtime's monitor, for 50 more wake-ups a second.
Those have gone, and most requests no longer take the lock.

## A cheaper calm read makes a third of the CPU less

The trial sets its rate so that a calm site takes two thirds of a core. Calm reads have since become about an eighth cheaper, and hits commoner, while a starved box's hit, refusal and new connection cost what they did.
So at a third of its CPU a site now has about 75 µs for each read, where it had 87, and **it leaves 14 to 79% unanswered,** where a tenth is allowed. The build before left 0, 5, 6 and 24%.

At the same rate and the same CPU the two builds tipped alike: of 12,000 reads in the last 4 s, 2,900 and 2,500 timed out. On that crowded machine a starved answer took about 80 µs, of which sending was a third, and new connections took a fifth of the CPU.
Once a site answers less than it is offered, each read that it lacks comes as a dial, which deepens the lack. Each of these ran beside the unchanged build, or another of them, once or twice. None was kept.

| | |
| --- | --- |
| While the requests' line is old and most are served, refusals earn no turns, and hits of several chunks yield three rounds in four | Fewer timed out in one run, and more in the other. Connections grew faster in both. |
| In that state, a batch of newcomers waits for six turns | Connections still grew, to 7,000 against 8,600. |
| The port is never full, or rounds take three times the requests | Both barely kept up, at half of their calm CPU. |

## A refusal can't be much cheaper than a hit

In profiles of a starved site, a small hit took about 30 µs and a refusal 20 to 25. Most of either is the kernel's: a read, a write, and arming the poller. Refusing hits would gain next to nothing, so none is refused.
What made refusals dear was what came with them: a new connection (about 80 µs), a new stack, interim answers, and a walk down the whole read path.

So a site with a fifth of its CPU has about 50 µs for each read, of which the ledger, the collector and being stopped take half. It can't answer them all in any way.

## Left open

- While 4,096 reads have all waited for under 3 s, as at the start of a cut at a very busy box, further misses are refused, even those that a site-mate could answer. Those with an older version have [a reserve](bugs/full-places-refuse-an-old-version-that-is-on-the-box.md).
- The fetcher still takes a link that is 1.5 s late for a thin one, and rations it. So the box stays small, but refuses most of its misses meanwhile.
- The promise that a box refuses nothing while under 100 costly reads a second come is kept. So at such a rate only the places bound a starved box, and its reads are late, and not refused.
- A box that was idle takes a second or two to count a sudden load as more than that, and what it begins meanwhile may be late.
- Requests that wait to be taken up have no deadline, since refusing one is all the work that it needs. The port's connections bound them.
- A file of a release is refused after its version has been chosen, and not before.
