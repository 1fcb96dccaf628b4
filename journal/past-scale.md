# The large runs before 0.1.0

[SCALE.md](../docs/SCALE.md) has the present figures.

## 4,000 boxes at 400,000 reads a second: one box failed

These builds are from before 0.1.0, and `1d4db6b` is not in the repository, so its figures can't be repeated and don't describe today's product.

Build `1d4db6b` ran as 4,000 processes in 501 sites, on 250 virtual machines of eight cores. There were 200,000 objects, 3 million clients,
50 publishes a second, and round trips of 2 to 80 ms. Forty boxes were trusted. Objects and links were half their real size, and bytes that no read
reaches were trimmed, which left 142 GB. To fit the machines each disk was 1.1 GB, a quarter of the target's share of the catalogue.

Caches began empty, and the reads rose to the full rate in 60 s. After a flash crowd, all 189 boxes of some machines were killed, and started
again 36 s later, one with an empty disk. Then 334 boxes were cut off for 75 s.

![The p99 and the median wait of live reads, for each 5 s of the run](runs/4000-1d4db6b.svg)

**Over half of the publishes went through one box, which collapsed in the first 20 s and never recovered.** Each holder that it found late made it
look at all 4,000 boxes for another, which made more holders late. All 66 violations were reads that this box didn't answer. No byte was wrong,
and no version was lost. But its failed publishes turned up to a quarter of the reads into 404s, which are not scored, so **the figures below are
of an easier load than was meant.** [The journal](four-thousand.md) has the cause, the mend, and what else nearly failed.

Each column is a single run, on machines whose speeds differ by a factor of two. The first is the design before, whose cut was only 44 s.
In the last two few boxes were trusted, and disks were small enough to fill. The records are in [runs](runs).

| | 400, `eae78ba` | 400, `c7788ee` | 1,000, `fc51d8c` | 400, `1d4db6b` | 4,000, `1d4db6b` | aim |
| --- | --: | --: | --: | --: | --: | --: |
| promises broken | 0 | 0 | 0 | 0 | **66** | 0 |
| reads that failed with a box and a copy | | 0 of 19 million | 1 of 48 million | 3 of 19 million | 0.003% | 0.01% |
| live p99 at the peak, ms | 44 | 182 | 47 | 53 | 100 | |
| the worst 5 s as boxes die and restart | 1,300 | **2,163** | **1,557** | 67 | **2,294** | 150 |
| in the cut | | 117 | 127 | 74 | 85 | 150 |
| the first 5 s after the heal | | 1,229 | **2,654** | 1,425 | 664 | 2,000 |
| over the 26 s after the heal | 16,400 | 89 | 209 | 92 | 129 | |
| live p99 in the last calm minute | 35 | **29** | **62** | **46** | **47** | 25 |
| slowest probe to be served everywhere, s | 33 | **16.7** | **12.1** | 6.3 | **never; 11.4 at the rest** | 10 |
| the largest box, MB that can't be reclaimed | 177 | 144 | **185** | 131 | **2,459; then 304 and 161** | 150 |
| a box's CPU when calm, % of a core | 12.5 | 8.8 | 9.3 | 8.6 | 10.1 | |

- **The calm p99 among 400 rose from 29 ms to 46.** The disks were a quarter of the size, and placement had changed too. Which did it is not known.
- **A restart costs a box CPU,** and among 4,000 the lab restarted 14 at once on eight cores that also ran their clients.
  [Most of that cost, and of a heal's,](restarts-and-heals.md) was removed between the third column and the fourth.
- **The lab called itself a bottleneck in each run,** so the waits are less to be trusted. In the last two its player and its links ran 3 to 12 ms late at p99.
- **The lab counts `visible` as broken** when a read gets an older version, or a probe is refused for 10 s. A probe that is only slow breaks no promise.

The 250 machines, measured from outside over the half minute before:

| at | CPU: median, busiest | memory, with the page cache: median, fullest |
| --: | --: | --: |
| 70 s, as caches fill | 65%, 86% | 22%, 29% |
| 185 s, in the flash crowd | 58%, 86% | 30%, 40% |
| 305 s, in the cut | 58%, 82% | 35%, 45% |
| 475 s, calm | 55%, 85% | 39%, 53% |

The leader took 38 to 47% of a core at every size from 128 boxes to 4,000: [the journal](four-thousand.md#what-grows-with-the-network) has the voters' load.
[An earlier attempt](large-runs.md#the-fourth-attempt-at-4000-which-never-started) never began to play, and
[the three before it failed](replaced/earlier-scale.md).

## 4,000 boxes in simulated time

    go run ./lab/scale -boxes 4000 -against 500 -scenario cut      # or long-cut, dead, restart

This runs the real mesh, ledger, repair and read path on one machine, in 26 to 29 GB and 10 to 40 minutes of five to eight cores. CPU and link time are
charged at fixed prices. The load is an 80th of the target's, so **it shows work that grows, and understates waits.**
[The journal](simulating-at-size.md) has the method, every figure and the causes. These are single runs at `1d4db6b`.
No promise was broken, and no live read failed. The calm p99 was 52 ms.

| fault, among 4,000 | worst p99 in it | p99 in the 5 s after | usual p99 back in | a box's work over that among 500: mean, busiest |
| --- | --: | --: | --: | --- |
| none | | | | 1.28, 1.33 |
| 8% cut off for 60 s | 134 ms | 50 ms | 0 s | 1.50, **1.79** |
| 8% cut off for 150 s, with a log so short that all take snapshots | 134 ms | 44 ms | 0 s | **2.05**, **2.78** |
| 5% dead for five minutes | 153 ms | 46 ms | 0 s | **2.21**, **1.66** |
| every box restarts | | 691 ms | 5 s | **2.24**, **1.99** |

The last column is of the group of boxes, and the time, in which work grew most: always the 10 s after the fault. The aim is 1.5, and the bold figures miss it, though no
box passed 13% of a core. The dead boxes' figures come of a catalogue that is eight times larger. With the same one they are 1.10 and 1.00.
A cut-off box with readers sends 52 messages and makes 20 dials a second, where at `eae78ba` it was 1,119 and 370.
The cut of 60 s was run again at `bb9da4cb`, after most of [the fixes](bugs/README.md). No promise was broken and no read failed. The worst p99 was 133 ms, and the usual one was back at once.
Against 500 boxes, mean work grew by at most 1.35, and the busiest box's by **2.32**, which was while all was calm.
At `3f2be78c` it again broke no promise and failed no read, with a worst p99 of 132 ms. Mean work grew by at most 1.37, and the busiest box's by **1.97**.
A cut of 25 minutes has been simulated only among 500 boxes, on an earlier build, where it broke no promise and the usual p99 was back at once.

**Overload.** Twelve real boxes that were offered twice what they can carry, for 30 s, had their usual p99 back 15 s after it ended. So did they
after too much load on empty caches. Simulated boxes that can't afford even to refuse their requests give no wrong answer, but take **40 s** (at `2af6f479`), where
the aim is 30, and [refuse a few reads afterwards](bugs/overload-outlasts-its-flood.md). [The journal](after-an-overload.md) has the runs, and their limits.
