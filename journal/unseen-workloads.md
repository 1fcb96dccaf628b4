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
