# Runs at size, before the ledger named the holders

These were the figures in [docs/SCALE.md](../../docs/SCALE.md) while boxes still searched for copies. [scale.md](../scale.md) has their causes.

## 4,000 boxes at 400,000 reads a second

Build `9baf2cf` ran as 4,000 processes in 501 sites, on 200 virtual machines. 3,211 of the boxes were ordinary. There
were 200,000 objects, a population of 3 million riders, 50 publishes a second, and round trips of 2 to 80 ms.
**Objects, disks and links were all a tenth of their real size,** so a read averaged 6 KB.

Caches began empty, and the reads rose to the full rate in 40 s. All 198 boxes of 11 machines were killed, and started
again 25 s later, one with an empty disk. Then 339 boxes were cut off for 20 s, and after that came a flash crowd.
**Two things made this easier than the earlier runs:** that ramp, and taking a failing machine's
boxes from all round a large site. [The journal](../scale.md#rehearsals) says why. Neither is the lab's default.

![The p99 and the median wait of live reads, for each 5 s of the run](scale-4000.svg)

| from | phase | median wait | p99 of live reads | the same, on the median machine | machines with a p99 over 1 s |
| --: | --- | --: | --: | --: | --: |
| 0 s | caches fill | 37 ms | 6.3 s | 3.4 s | 200 |
| 50 s | peak | 12 ms | 7.2 s | 720 ms | 85 |
| 70 s | machines fail, and return | 4.0 ms | 14.5 s | 150 ms | 19 |
| 110 s | cut | 3.6 ms | 8.7 s | 90 ms | 15 |
| 130 s | heal | 4.3 ms | 29.1 s | 180 ms | 49 |
| 140 s | flash crowd | 3.3 ms | 18.0 s | 90 ms | 22 |
| 170 s | calm, to 179 s | 3.1 ms | 1.2 s | 75 ms | 5 |

A machine's own p99 is rounded up, by as much as a fifth. Most machines were short of CPU while the caches filled, and
then recovered. One never did, and had 93% of the failed live reads. Several that had been behind the cut were
overloaded from the heal to the end. Three machines were still ending their last reads when the machine time ran out,
and **their records are incomplete**. [The journal](../scale.md#the-third-run-of-4000) goes through each.
A cause of the overload after the heal [has since been fixed](../scale.md#sweeps-that-piled-up), and tried on
400 boxes.

| aim | seen | |
| --- | --- | --- |
| 4,000 boxes on 200 machines, through the faults | as above | held |
| 400,000 reads a second for 8 minutes | offered for 139 s, since starting the machines took most of the time that was paid for | **missed** |
| no promise broken | No client found a wrong byte in 63 million reads, and no version went backwards. `visible` was broken four times, by overloaded boxes that reset a probe's connection. `saved` and `placement` can't be judged without the three records. | **missed** |
| every sampled version visible in 10 s | The median probe took 1.3 s to reach every box in the warmup, and 7 s or more in each later phase. | **missed** |
| under 0.01% of reads fail that had a box and a copy | 0.50% by the lab's count. Among live reads it was 0.44%, and 0.005% without two of the machines. | **missed** |
| a p99 of 25 ms when calm, and 150 ms in the faults | the table above | **missed** |
| objects near their real size, and links to match | a tenth, both | in part |
| 150 MB that can't be reclaimed | The median box's highest was 122 MB. 369 boxes passed 150, and one that was overloaded after the heal reached 656. | **missed** |

**The machines** had AMD EPYC cores with 4 GiB each: 40 had five cores, 142 had six, and 18 had seven or eight. Each ran
about 20 boxes, their clients and their links. Traffic between machines went through tunnels on the same cores, and
their speeds vary. Measured from outside, over the half minute before:

| at | CPU: median, busiest | memory, with the page cache: median, fullest |
| --: | --: | --: |
| 57 s | 92%, 99% | 32%, 42% |
| 127 s | 73%, 86% | 36%, 45% |
| 172 s | 73%, 100% | 38%, 49% |

Near the end, the boxes took 1.4 cores of the mean machine, and the clients, links and tunnels 1.7.

### To repeat it

    tidewater-lab generate target --machines 200 --shrink 10 --sample 100 --spread-failures \
        --ramp 40s --warmup 90s --duration 260s --calm 200s --out target
    tidewater-lab plan target --hosts hosts.txt --out plan
    tidewater-lab run target --plan plan --host NAME --start-file start --linger 15s --binary ./box --out NAME
    tidewater-lab merge target NAME1 NAME2 ... --out whole

[The lab's reference](../../lab/bench/README.md#on-several-machines) explains them. `./box` is a script that runs
`GOMAXPROCS=1 nice -n 5 tidewater "$@"`, except for the first box, which got four threads and the usual priority.
Those commands play 550 s. In this run each machine's share was edited before the start, to bring the faults forward to
the times above and to end at 179 s. Next time give every machine eight cores, and the ramp two minutes.

## 500 boxes

The rehearsal had the same load on each box, on 25 machines of six cores, with `638183b` and the lab's ramp. It lasted
175 s, with the same kinds of fault.

    --boxes 500 --machines 25 --objects 95000 --one-hit 0.158 --disk-factor 7.8 --publishes 50 \
        --shrink 10 --sample 50 --spread-failures --ramp 40s --warmup 70s --duration 80s --calm 25s

![The same for 500 boxes](scale-500.svg)

**No promise was broken,** and none of 7.8 million reads failed that had a box and a copy. No box passed 150 MB, though
one reached it. The machines were 55% busy. But the p99 of live reads was 103 ms at the peak, 1.0 s while boxes failed
and returned, 6.1 s in the 10 s after the heal, and 67 to 74 ms at the end. One probe took 16 s to reach every box.

Shrinking makes these waits worse than they would be. A wait covers a read's first 256,000 bytes, which here is the
whole of nearly every read, over a link ten times as narrow. Nor do the ledger and the gossip shrink. In both runs the
lab also warned that it was a bottleneck: its links were late, and it ran short of connections.

## What boxes and voters spend

Each column is one run, at 100 reads a second for each box and 50 publishes a second. The first two are 20 s and 16 s of
the peak, and the last is 30 s of the flash crowd. Voters also serve their own readers, most of them in busy sites.

| boxes, and build | 200, `1b64a4b` | 500, `638183b` | 4,000, `9baf2cf` |
| --- | --: | --: | --: |
| a box's CPU, % of a core | 8.5 | 8.2 | 7.2 |
| a box's connections to others | 168 | 152 | 167 |
| a box's ledger traffic, KB/s | 11 | 13 | 13 |
| a box's gossip, KB/s | 22 | 41 | 32 |
| the leader's CPU, % | 21 | 24 | 24 |
| the leader's ledger traffic, KB/s | 315 | 385 | 696 |
| the leader's handshakes a second | 1.5 | 4.7 | 15 |
| the busiest other voter's CPU, % | 15 | 21 | 39 |

The last column's caches were warmer. In that run's overloaded peak, just after an election, a box took 11%, the leader
32% and 1,850 KB/s, and the busiest voter 69%. At 100 boxes [an earlier build's](../scale.md#the-voters) leader
took 13% and sent 267 KB/s, with a tenth of the readers.
