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

## A hockey night and an afternoon

[`hockey.py`](../lab/workloads/hockey.py) and [`afternoon.py`](../lab/workloads/afternoon.py) each have 22 boxes in seven sites, and 26,000 to 28,000 scored reads and 66 to 83 publishes after 25 s of warmup.
Nobody but their authors had read them before they were played, with `c0e78658` and its lab. The method is the same, except that Varnish ran beside the old build in place of nginx ([the plan](../lab/workloads/benchmarks.plan)).
Today's lab can play the first version, `5201550`, by HTTP/2 on packet links too. It played afterwards, three seeds at a time. † marks a run in which the lab was 2 ms late or more.

**The very first playing, of seed 1, was ruined by the machine's host,** which held back over a fifth of the cores' time. The lab ran 22 to 44 ms late at p99 in the new build's turn, and 112 to 309 in the old one's.
So seed 1 was played again on another machine, with nothing changed. The first version's six runs were repeated for the same reason: in the spoiled ones its p99s were 36.6, 36.1 and 31.0, and 32.4, 45.7 and 32.2.

| seed 1, ruined: the night; the afternoon | `c0e78658` | `3984dbec` | nginx | Varnish |
| --- | --- | --- | --- | --- |
| live p99, ms | 145; 86 | 5,752; 6,041 | 120; 89 | 1,348; 431 |
| p99 to a large read's last byte | 180; 418 | 9,131; 16,804 | 121; 1,416 | 2,916; 1,255 |
| a publish's p99 | 721; 603 | 24,923; 28,515 | 413; 251 | 962; 311 |
| MB between sites | 689; 762 | 1,265; 1,303 | 513; 610 | 586; 632 |
| CPU, s | 71; 67 | 142; 150 | 29; 27 | 68; 62 |

No read failed even then. Three of the old build's publishes did. The two builds met different loads on the host, so that table compares neither with the other.

| the night, seeds 1, 2, 3 | Tidewater | `3984dbec` | nginx | Varnish | `5201550` | over nginx's | aim |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p99 wait | 9.4, 9.5, 8.7 | 14.0†, 11.7, 9.6 | 70.3, 65.5, 40.3† | 71.9†, 65.5†, 43.2 | 32.2, 31.1, 28.8 | 0.13, 0.15, 0.22 | 0.55 |
| p99.9 | 73.9, 70.6, 61.2 | 83.0, 72.4, 78.2 | 86.1, 81.2, 86.8 | 90.6, 81.2, 87.8 | 78.1, 73.1, 80.8 | 0.86, 0.87, 0.71 | |
| MB fetched ahead | 532, 504, 489 | 726, 718, 685 | 0, 0, 0 | 0, 0, 0 | 206, 212, 203 | | |
| p99 to a large read's last byte | 19, 14, 20 | 20, 19, 18 | 48, 46, 46 | 99, 54, 50 | 44, 40, 40 | 0.40, 0.30, 0.42 | 1 |
| MB between sites | 674; 654; 624 | 701; 699; 674 | 513; 505; 476 | 478; 459; 436 | 454; 472; 450 | **1.31**, 1.30, **1.31** | 1.3 |
| CPU, s | 39, 44, 38 | 58, 58, 51 | 20, 23, 20 | 46, 40, 41 | 52, 51, 51 | **1.9**, **1.9**, **1.9** | 1.5 |
| a publish's p99 | **785**, 269, 320 | 380, 321, 342 | 89, 327, 96 | 92, 107, 100 | 258, 327, 417 | | 600 |
| fetched ahead and read, % | **36**, **33**, **35** | 46, 44, 44 | | | | | 50 |

| the afternoon | Tidewater | `3984dbec` | nginx | Varnish | `5201550` | over nginx's | aim |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p99 wait | 9.4, 8.6, 8.0 | 9.0†, 8.1, 7.7 | 45.3, 45.0, 48.2† | 47.9†, 45.7†, 49.4 | 27.7, 28.8, 27.6 | 0.21, 0.19, 0.17 | 0.55 |
| p99.9 | 48.7, 48.0, 43.2 | 49.4, 45.9, 45.3 | 55.3, 54.9, 56.9 | 63.8, 57.3, 59.1 | 53.1, 49.3, 56.3 | 0.88, 0.87, 0.76 | |
| MB fetched ahead | 521, 531, 556 | 796, 823, 817 | 0, 0, 0 | 0, 0, 0 | 224, 216, 237 | | |
| p99 to a large read's last byte | 124, 153, 91 | 220, 176, 100 | 797, 463, 224 | 216, 151, 86 | 215, 141, 81 | 0.16, 0.33, 0.41 | 1 |
| MB between sites | 710; 792; 805 | 957; 993; 1,012 | 611; 586; 607 | 662; 576; 602 | 487; 503; 562 | 1.16, **1.35**, **1.33** | 1.3 |
| CPU, s | 41, 46, 39 | 62, 59, 56 | 18, 20, 18 | 45, 38, 41 | 48, 47, 49 | **2.3**, **2.3**, **2.1** | 1.5 |
| a publish's p99 | 330, 471, 318 | 258, 244, 255 | 105, 104, 168 | 97, 114, 160 | 222, 283, 363 | | 600 |
| fetched ahead and read, % | **33**, **30**, **32** | 27, 26, 28 | | | | | 50 |

No read or publish failed in those, and no promise was broken.

**Four aims were missed:** the CPU and the share read in every run, the bytes in four of six, and a publish's p99 in one, where it is the slowest of 67.
**The p99 is again these workloads' doing:** the last release's is 9.6 to 14.0 ms on the night and 7.7 to 9.0 on the afternoon, where the new build waits 4 to 6% longer. It moves 4 to 26% fewer bytes, on 21 to 35% less CPU.
Of what it fetches ahead, `scent` is 195 to 240 MB, of which 19 to 28% is read, and `listing` 160 to 187 MB, of which 21 to 24%. Together they are three quarters. `next_range` has 63 to 76% read.
On the night the share read fell, from the last release's 44 to 46%, though the two count it differently. The slowest 1% are a site's first reads, first reads anywhere, seeks and queues, in like numbers.

## Two that are not in this repository

An independent check played them with `3984dbec`, on three seeds each. No later build's runs of them are recorded here.

| | the first | the second |
| --- | --- | --- |
| live p99 wait, over nginx's | 0.79 to 0.87 | 0.69 to 0.74 |
| bytes between sites, over nginx's | 1.64 to 1.75 | 1.52 to 1.55 |
| p99 to a large read's last byte, over nginx's | 1.4 to 2.2 | 0.7 to 0.9 |
| a publish's p99, s | 2 to 3 | 0.6 |

Whole networks took 2.8 to 4.8 times nginx's CPU.
