# What the fixes of format 5 cost

`d7303520` and `3ea3184e` ran in turn, three times each, on an idle machine with 32 cores:

    tidewater-lab generate match-night --seed 9109 --boxes 24 --objects 500 --warmup 20s --duration 30s --out night
    tidewater-lab run night --system tidewater --riders h2 --out out

| | before | after |
| --- | --- | --- |
| a read's p99, ms | 6.5, 6.0, 6.4 | 6.0, 6.2, 6.7 |
| a publish's p50, ms | 91.6, 90.9, 91.2 | 92.4, 91.8, 93.3 |
| a publish's p99, ms | 272, 404, 258 | 261, 286, 339 |
| all the boxes' CPU, s | 62.7, 59.4, 62.2 | 66.3, 69.9, 69.5 |

No read or publish failed, and no promise was broken. CPU rose by about a tenth. The fixes were not timed one by one. Every box now syncs twice for each
batch of entries, syncs its demand copies, and tests each entry's token and room. The run has no services, origins or S3, and its buckets have `--allow-unkept`.

With the later fixes, in the same way:

| | `d7303520` | `400a02ff` |
| --- | --- | --- |
| a read's p99, ms | 7.5, 6.4, 6.5 | 6.8, 6.6, 7.0 |
| a publish's p50, ms | 96.3, 92.1, 92.3 | 93.3, 93.0, 94.2 |
| a publish's p99, ms | 328, 277, 285 | 289, 261, 601 |
| all the boxes' CPU, s | 73.3, 63.1, 62.4 | 75.7, 78.1, 81.2 |

So the median CPU is now about a quarter higher. Those fixes had first been timed on a machine whose cores were being taken by others. The lab called itself the bottleneck in all but the first run, so these settle nothing.
The new build was worse in all three pairs. It also waited longest for cores. Its first read of a name's later version waits for a sync, which was not timed apart.

| | `d7303520` | `8249b343` |
| --- | --- | --- |
| a read's p99, ms | 7.3, 197, 62 | 24, 427, 634 |
| a publish's p50, ms | 91, 115, 111 | 103, 147, 139 |
| all the boxes' CPU, s | 65, 84, 95 | 85, 127, 119 |
| the machine's wait for cores, s | 23, 122, 257 | 111, 514, 314 |

With about 1,100 s of such waiting in each run, `256b9208` had a p99 of 6,277, 2,636 and 2,408 ms, and `4e979e2f` of 2,270, 1,521 and 1,226. No read or publish failed in any.

## From `f1633a9c` to `370af37a`

The same workload, three times each and alternately, on a machine that was 12% busy. No read or publish failed. A publish's p99, of 520, was worse in two pairs of three, and so was a read's p99.9.
Reads on lossy links, and the time of a start, were not measured.

| | `f1633a9c` | `370af37a` |
| --- | --- | --- |
| a read's p99, ms | 8.1, 6.7, 6.8 | 6.6, 7.3, 6.8 |
| its p99.9, ms | 23.6, 21.7, 26.8 | 25.5, 29.8, 25.5 |
| a publish's p50, ms | 94, 92, 94 | 92, 95, 92 |
| its p99, ms | 266, 271, 265 | 344, 415, 227 |
| all the boxes' CPU, s | 80, 75, 81 | 75, 79, 74 |

[The changelog](../CHANGELOG.md) says what is now refused, and [each bug's file](bugs/README.md) its own cost.
