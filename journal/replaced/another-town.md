# Another town

*The rules that this tuned have since been replaced: see [placement](../second-day.md) and [the floor](../even-floor.md).*

## The problem
Every rule had been tuned on workloads from one generator, and two searches on those had
[found a plateau](ahead-of-demand.md#a-second-search-which-found-a-plateau). So we wrote a second generator that shares
nothing with it, [`lab/workloads/town.py`](../../lab/workloads/town.py), and turned each of its knobs far, on about 60 real
boxes beside nginx. One run each, four at a time on a busy machine, so nginx's times may be a little long.

| `town.py OUT` with | build | p99, ms | nginx | bytes, against nginx's |
| --- | --- | --- | --- | --- |
| nothing | before | 32.7 | 68.1 | 0.99 |
| `--seed 2 --zipf 0.65 --spare 0.01 --large 0.1`: disks two thirds full of floor | before | 35.8 | 80.4 | **1.22** |
| `--seed 3 --zipf 0.8 --ranged 0 --thin-mbit 200 --large 0.04` | before | 28.9 | 57.5 | 1.02 |
| `--seed 4 --objects 3000 --rate 3000 --zipf 1 --spare 0.3` | before | 20.1 | 70.4 | 0.97 |
| `--seconds 70`, and `--seed 12 --sites 7 --venue-boxes 40` | midway | 22.1 | 42.1 | 0.88 |
| `--seed 13 --large 0 --small-bytes 4000` | midway | 26.1 | 62.3 | 1.02 |
| `--seed 14 --rate 200` | midway | 37.5 | 74.7 | 0.93 |
| `--seed 15 --publishes 40` | midway | 40.0 | 96.2 | 0.99 |
| `--seed 16 --box-mbit 200 --ranged 0 --spare 0.15` | midway | 38.6 | 58.8 | 0.94 |
| `--seed 17 --range-bytes 100000` | midway | 35.3 | 51.6 | 0.84 |
| `--seed 18 --objects 1500 --large 0.6 --rate 300 --ranged 0 --spare 0.1 --thin-mbit 200` | midway | 36.2 | 66.7 | 0.92 |
| uplinks of 50 Mbit/s | midway | [**a collapse**](choked-uplinks.md) | a collapse | |

The ratio mostly held. But we allow ourselves 1.1 times a cache's bytes, and on crowded disks we spent far more than
that, while in towns of few sites we left a fifth unspent.

The figures below are from `tidewater-lab model`, with constants or a few lines changed by hand, in geometric mean over
four to twelve workloads of both generators. Each is against its own baseline.

## Crowded disks
A cache has its whole disk, and we have what the floor leaves. A quarter of our bytes were pieces fetched a second time.
The model had hidden that, by comparing us with caches of endless size; it now gives them the same disks.

| rival | p99 | bytes | |
| --- | --- | --- | --- |
| no pulls at all | +19% | -9% | Even that leaves the worst at 1.15. |
| **count repeats as waste,** by the floor's share of the disk, and **double the price of a byte** when choosing what to keep | +2% (+1 to +8% where crowded) | -2% (-3 to -6%) | Kept. It does nothing on a roomy disk. |
| **let a superseded version keep a sixteenth of its worth** | -0.7% | -0.5% | Kept. A comment said that this was done, and it wasn't. |
| let other sites' reads count toward a copy's worth | +0.2% | -0.7% | Not worth its messages. |
| pool a site's free room | -0.5% | -0.5% | An upper bound. Not built. |
| forget demand in 100 s, or 30 | 0%, +4% | +0.3%, +1.3% | |

On real processes the second row above went from 1.22 to 1.11 times nginx's bytes, still just over. That was before the
next change, which spends more, and blames repeats more.

## Unspent bytes
Lifting the limit on waste gained 1.6%, and lifting the one on all pulls 0.7%. **Lifting both gained 10%:** each had
hidden the other, in both earlier searches. Nearly all of that was in the first half minute, when the second limit held
back a cold network that had waste to spare. That limit is there to stop oscillation, and filling up happens once. So it
now begins 20 s after a box's first readers, in place of a boost that faded, and the floor earns 38% of what it spares
and not 25%. Together with a slightly smaller share of what is fetched, that is about 5% off the p99 for 3% more bytes.

Keeping exact books, in which the site that would have held the origin pays for its own misses, was 1% better again. It
would have fitted the rule to one arrangement of one rival.

## Where the floor goes
We compared the floors that real boxes chose with the model's. About one small object in fifteen was placed blind,
because a box's first publishes didn't wait for its survey of distances. In one town that raised the mean cost of
reaching a small object's floor from 20.0 to 25.6. With a wait of at most 300 ms, once in a box's life, it is 20.6.

A slight lean toward the publisher's site, which we had
[rejected](ahead-of-demand.md#a-second-search-which-found-a-plateau) in a stronger form, saves up to 8% of the bytes in
the second generator's towns. It moves them by 2% or less in the first's, or with the homes shuffled, or where one
office publishes everything. At first it could fill a disk to 1.5 times the usual, and the test that disks are levelled
failed; at 1.1 the gain is the same. Drawing 96 trios and not 32 gave 1%, and we draw 64. A family seven times the size
gave nothing.

## The shortcut
Where misses are few, a third of those that could have taken [the shortcut](nearest-copy.md) didn't. We put that down to
new versions of hot objects, which every box misses at once, spoiling the count of mistakes. They are now counted apart,
and the fixed bounds are replaced by the currency: the wait saved against the bytes risked. Shortcuts rose from 46% of
the starts fetched to 68%. The p99 went from 19.7 to 19.4 ms in one pair of runs, with the other changes, which is
within the noise.

## Not built
Serving the old version for the moment in which its successor is on the way would take at most 2% off the p99, by the
histories of six runs. That is not worth a stale answer. Fetching the next range or segment of a clip ahead of its
viewer was only reasoned about: neither generator has viewers, and a real player has a buffer.

## Together
Real processes, fresh seeds, alternately: `fdabfe9` against the changes above and
[those for choked uplinks](choked-uplinks.md). The first two rows are from a quiet machine, and the others from a shared
one.

| workload | p99 before, ms | after | MB before | after | nginx, once |
| --- | --- | --- | --- | --- | --- |
| `generate rush --seed 1301 --boxes 100` | 25.7, 25.7, 25.5 | 25.4, 24.9, 24.9 | 7,914 to 7,957 | 7,952 to 7,994 | |
| `town.py --seed 101 --seconds 120` | 33.8, 34.0, 34.0 | 32.3, 31.5, 31.9 | 3,835 to 3,851 | 3,729 to 3,799 | |
| thin: `--seed 102 --rate 1700 --thin-mbit 50 --zipf 0.7 --large 0.1 --spare 0.15 --seconds 70` | 49.0, 49.1, 51.2 | 45.8, 44.0, 45.6 | 3,904 to 3,928 | 4,041 to 4,075 | 102.4 ms, 4,130 MB |
| crowded: `--seed 103 --zipf 0.65 --large 0.1 --spare 0.02` | 33.7, 32.9, 32.3 | 32.4, 32.6, 33.7 | 5,959 to 6,123 | 5,799 to 5,863 | 77.4 ms, 5,710 MB |

So 3 to 7% off the p99, or 4% off the bytes where those were the trouble. The thin town's boxes took 7% more CPU. The
plateau is still there: the gain came from bytes that we had been entitled to, and the larger find was the collapse.

On the audited build the five workloads, with fresh seeds, came to 0.51 of the better peer's p99: rush 0.62, match 0.58,
swing 0.35, ebb 0.65 and storm 0.44. Seeds move the ratio more than these changes did.
[BENCHMARKS.md](earlier-benchmarks.md#seeds-1401-to-1405-on-bdffe1c) has the runs, and why that comparison is looser
than the last.
