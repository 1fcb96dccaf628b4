# Making the first fill pay

**Problem.** The [first fill](steps.md) took half as many bytes again as nginx, and real runs gained almost nothing. A p99 falls only
once fewer than one read in a hundred leaves its site, and 2 to 3% still did.

## Each change alone

Cells are the per cent of reads that left their site. The model's are means of three seeds, on which the constants were chosen.

| change | measured on | before | after |
| --- | --- | --- | --- |
| 128 KiB forgiven for each read, not 24 | `rush`, model | 1.57 | 0.64 (at 200 KB), on the same bytes |
| the same | `rush`, one real run | 2.27 | 2.21 |
| An order covers only names published after it | that run | 2.21 | 0.43 |
| The line for slow waits at 5%, not 3% | `swing`, model | 0.90 | 0.63 |
| A full list of candidates drops its poorer half | `target`, 32 boxes and 100,000 objects, model with 4 MB/s of fill a site | 8.04 | 5.10, on the same bytes and twice the files |

The second row exposed a bug that the model can't have. After any bulk publish, readers order its folders. The order was taken to cover every recent
name there, so none was listed or guessed.

The last came from 400 real boxes, where 7.5% of reads left their site at the peak. Most sites had prefetched 350 to 500 MB in two minutes, whatever their size,
at the lowest price, and objects of under 4 KB were still missing. The fill there also ran through every peak of CPU, so it now pauses at 5 ms of lag. That pause is not timed.
On 16 real boxes the fill costs 23% more CPU while it runs, and takes the reads that leave a site from 3.8% to 0.6%.

## Fresh seeds

Seeds 8831 to 8833, by [the benchmarks'](past-benchmarks.md#the-projects-own-workloads) method, alternately. `3d97a22f` has the first three changes, and a fill of 20% of a disk. That is now 18%, since the bytes passed 1.6.

| `rush` | p99, ms | MB | left the site, % |
| --- | --- | --- | --- |
| nginx | 58.6, 64.0, 61.6 | 1,299, 1,177, 1,289 | 14 to 15 |
| `0bd2fc86` | 25.3, 25.4, 31.8 | 1,928, 1,868, 1,976 | 2.8, 2.9, 3.2 |
| `3d97a22f` | 8.9, 9.0, 9.2 | 2,078, 1,906, 2,122 | 0.37, 0.49, 0.50 |

A start from a site-mate takes 4 to 5 ms on these links, and a rider's handshake about 1. That is what is left of a match night's 6 ms.

## Tried, and not kept

| | result |
| --- | --- |
| No first fill | `rush` 0.42 of an ideal cache's p99, against 0.19 (model) |
| No rest of a next range | 3% fewer bytes on `weekday`, but `transit`'s median finish goes from 0.2 to 3.4 times the cache's |
| No trails | 2 to 3% fewer bytes on `weekday`, for a p99 9% higher; on `rides`, over twice the misses |
| A least price on a full disk, or a wider margin over the rent | `weekday`'s bytes go from 1.30 to 1.21 for a p99 of 0.32, and to 1.14 for 0.54. With no prefetching they are 1.00, at 0.80. **No setting gave both 0.33 and 1.0.** |
| A least price ten times as high | `rush` 0.13, against 0.08 |
| An order that begins at a second read | On 16 real boxes, a quarter fewer orders and 9% fewer messages, but no less CPU, and more stale reads |

## The collapse on starved packet links

A cold `transit` of 20 boxes on three cores still collapses in its first second, with the lab's links 3 s late. Over half of its reads fail.
The fetch machine's ticks took 22% of a box's CPU there, and now rest when many jobs are overdue: 1,000 late jobs ask for under 40 ticks in 2 s, not 3,690.
Resting did not end the collapse. Nor did a bound on the lanes that a box opens at once, which was dropped. The rest of the profile is flat.
