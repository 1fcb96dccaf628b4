# First playings of unseen workloads

**Problem.** On the project's own workloads the p99 was 0.08 to 0.6 of nginx's, and on two by someone else 0.7 to 0.9. So a ratio counts only on its first playing,
of a workload by a model that had read the brief and the format of workloads, and nothing else.

## A match evening

[`evening.py`](../lab/workloads/evening.py) has 24 boxes in eight sites, 2,322 objects, and about 31,000 scored reads. Nobody read it before it was played.
For each seed the three systems ran at once, by HTTP/2 on packet links, with disks in memory: the two builds on 12 cores each, and nginx on eight.

| seeds 1, 2, 3 | `bc8bbc50` | `3984dbec` | nginx |
| --- | --- | --- | --- |
| live p99, ms | 28.2, 9.9, 10.8 | 28.1, 7.9, 7.9 | 49.8, 46.6, 46.4 |
| live p99.9 | 78, 57, 61 | 158, 42, 30 | 99, 79, 61 |
| p99 to a large read's last byte | 75, 65, 72 | 72, 59, 60 | 96, 84, 69 |
| a publish's p99 | 325, 188, 302 | 239, 320, 342 | 56, 113, 179 |
| MB between sites | 986, 1,000, 998 | 1,065, 972, 1,044 | 957, 911, 997 |
| CPU, s | 103, 86, 79 | 95, 84, 76 | 36, 31, 30 |

No read failed, and no promise was broken. **The lab called itself a bottleneck on seeds 1 and 2,** for every system: 11% and 3% of the machine's time was stolen. Only seed 3 was quiet.

**The cures for the collapse cost a quarter to a third at p99 here,** and 2 to 8% more CPU. The likely cause is [the budget](lateness.md), which caps prefetching by the bytes that reads missed.
That was not isolated. The same was seen on a cold `rush`.

The lead over nginx is far greater than on the two earlier unseen workloads. This one has few publishes and a small catalogue, so it shows how much workloads differ, and no gain.

## A weekday and a weekend

[`homeward.py`](../lab/workloads/homeward.py) and [`festival.py`](../lab/workloads/festival.py) each have 24 or 25 boxes in nine sites, 6,000 to 7,000 objects,
32,000 to 36,000 scored reads and 700 to 750 publishes. Nobody but their authors had read them or their output before they were played, and these are all the runs.
On a quiet 32-core machine the two builds took turns, the old one first. In each turn four networks ran at once: both workloads with that build on ten cores each,
and both with nginx on six. So nginx ran twice on each seed. Its column is from the new build's turns, and in the old one's its p99 was within 1% of that.
The lab was that of `a623332d` throughout.

    python3 lab/workloads/homeward.py 1 day
    tidewater-lab run day --binary B --riders h2 --links packets --scratch /dev/shm/lab --out runs/day    # or --system nginx

| the weekday, seeds 1, 2, 3 | `a623332d` | `3984dbec` | nginx |
| --- | --- | --- | --- |
| live p99, ms | 19.3, 22.6, 22.9 | 15.0, 14.7, 14.9 | 36.3, 37.0, 37.5 |
| live p99.9 | 40.5, 42.0, 41.3 | 41.0, 40.0, 41.1 | 46.3, 50.8, 51.4 |
| p99 to a large read's last byte | 88, 78, 99 | 99, 72, 106 | 272, 189, 306 |
| a publish's p99 | 160, 142, 154 | 174, 169, 162 | 49, 50, 50 |
| MB between sites | 1,125, 1,181, 1,095 | 1,352, 1,452, 1,353 | 717, 791, 692 |
| MB fetched ahead | 709, 726, 702 | 906, 931, 905 | |
| of those, read | 162, 165, 153 | 146, 156, 145 | |
| CPU, s | 65, 68, 65 | 93, 86, 94 | 22, 24, 21 |
| stale reads | 4, 8, 5 | 7, 8, 10 | 0 |

| the weekend, seeds 1, 2, 3 | `a623332d` | `3984dbec` | nginx |
| --- | --- | --- | --- |
| live p99, ms | 26.1, 23.3, 21.8 | 26.2, 20.3, 19.3 | 40.5, 40.8, 38.8 |
| live p99.9 | 46.9, 43.7, 44.6 | 49.0, 41.1, 42.3 | 58.4, 60.8, 49.0 |
| p99 to a large read's last byte | 103, 109, 124 | 134, 91, 124 | 345, 264, 272 |
| a publish's p99 | 240, 316, 214 | 283, 294, 279 | 72, 81, 78 |
| MB between sites | 1,112, 1,142, 1,123 | 1,567, 1,511, 1,491 | 786, 778, 730 |
| MB fetched ahead | 705, 732, 708 | 1,052, 1,034, 1,003 | |
| of those, read | 149, 162, 144 | 154, 169, 126 | |
| CPU, s | 70, 74, 70 | 89, 86, 89 | 24, 26, 24 |
| stale reads | 9, 11, 14 | 16, 9, 21 | 0 |

No read or publish failed, no promise was broken, and the lab was a bottleneck in no run. The two builds [count what is fetched ahead differently](one-budget.md).

**Four of the six aims were missed:** the p99 in five runs of six (0.53 to 0.65 of nginx's, for an aim of 0.55), and in every run the bytes (1.41 to 1.58, for 1.3),
the share read of what was fetched ahead (20 to 23%, for half) and the CPU (2.9 to 3.1, for 1.5). A large read's last byte and a publish's p99 met theirs in every run.

**The p99 is worse than the last release's:** by 29 to 54% on the weekday, and by 0 to 15% on the weekend. In return the new build moves 17 to 29% fewer bytes,
and takes 14 to 31% less CPU. The likely cause is that it fetches less ahead. That was not isolated.

In the new build's slowest 1%, nearly all reads are a first read anywhere (124 to 198 a run) or a site's first (114 to 198). Two rules fetch about 70% of the bytes that come ahead,
and little of it is read: `scent` 241 to 295 MB, of which 10 to 18%, and `listing` 240 to 264 MB, of which 15 to 19%. `next_range`, `order` and `step` have 36 to 60% read.
These workloads may now be tuned on, so later runs of them are no first playings.

## A foggy evening and an auction

[`fog.py`](../lab/workloads/fog.py) and [`auction.py`](../lab/workloads/auction.py) each have 22 boxes, and 39,000 to 50,000 scored reads after 35 s of warmup. Nobody but their authors had read them before they were played,
and these are all the runs. The method is the same, with the lab of `db4c40c9`. nginx's p99 in the old build's turns was within 1% of that given.

| the fog, seeds 1, 2, 3 | `db4c40c9` | `3984dbec` | nginx |
| --- | --- | --- | --- |
| live p99, ms | 10.6, 10.3, 10.9 | 10.6, 10.1, 10.3 | 34.3, 39.2, 37.6 |
| live p99.9 | 38.5, 39.8, 43.7 | 42.7, 38.9, 41.7 | 74.2, 71.7, 64.6 |
| p99 to a large read's last byte | 58, 62, 54 | 52, 56, 52 | 140, 138, 119 |
| a publish's p99 | 243, 240, 265 | 391, 284, 243 | 54, 52, 46 |
| MB between sites | 1,388, 1,306, 1,440 | 1,596, 1,476, 1,619 | 1,314, 1,272, 1,391 |
| MB fetched ahead | 858, 831, 888 | 1,268, 1,230, 1,323 | |
| of those, read, % | 48, 47, 48 | 43, 42, 44 | |
| CPU, s | 81, 80, 85 | 111, 99, 104 | 45, 45, 47 |

| the auction | `db4c40c9` | `3984dbec` | nginx |
| --- | --- | --- | --- |
| live p99, ms | 12.3, 13.4, 13.7 | 12.2, 10.8, 12.2 | 48.8, 49.4, 49.5 |
| live p99.9 | 48.5, 43.7, 43.8 | 46.2, 44.3, 46.5 | 72.6, 70.2, 72.3 |
| p99 to a large read's last byte | 67, 72, 69 | 65, 63, 66 | 213, 186, 198 |
| a publish's p99 | 333, 433, 489 | 411, 446, 418 | 104, 101, 117 |
| MB between sites | 1,367, 1,484, 1,465 | 1,593, 1,707, 1,716 | 1,047, 1,111, 1,147 |
| MB fetched ahead | 864, 906, 937 | 1,118, 1,183, 1,163 | |
| of those, read, % | 45, 44, 46 | 37, 38, 39 | |
| CPU, s | 76, 76, 81 | 100, 94, 100 | 40, 40, 41 |

No read or publish failed, no promise was broken, and the lab was a bottleneck in no run.

**The p99 of 0.25 to 0.31 of nginx's is these workloads' doing, and no gain:** the last release has 0.22 to 0.31 on them. The new build waits 0 to 24% longer than it, on 11 to 15% fewer bytes and 18 to 27% less CPU.
Three aims were missed: the bytes in two runs, and the share read and the CPU in all. `scent` and `listing` are again over half of what comes ahead, and 22 to 32% of theirs is read.

## Two that are not in this repository

An independent check played them with `3984dbec`, on three seeds each. No later build's runs of them are recorded here.

| | the first | the second |
| --- | --- | --- |
| live p99 wait, over nginx's | 0.79 to 0.87 | 0.69 to 0.74 |
| bytes between sites, over nginx's | 1.64 to 1.75 | 1.52 to 1.55 |
| p99 to a large read's last byte, over nginx's | 1.4 to 2.2 | 0.7 to 0.9 |
| a publish's p99, s | 2 to 3 | 0.6 |

Whole networks took 2.8 to 4.8 times nginx's CPU.
