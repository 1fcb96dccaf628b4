# Workloads that read what was just published

On independently written traffic of live video, feeds and maps, Tidewater's p99 was about nginx's, on more bytes. Our own
generators hid that. [`match-night` and `transit`](../lab/workloads/README.md#live-streams-feeds-and-maps) were written
from a list of what they lacked, without sight of that traffic. No amount in them was changed after the first run.

**They show the same gap.** On the match night the p99 is 0.80 to 0.96 of nginx's, on a third more bytes, and 3.5 to
5.8% of reads are stale. On the weekday it is 0.73 to 0.86, on 1.24 to 1.33 times the bytes, but at most 1% are stale.

## The runs

The product at `eb0edd06`, on three cores of a 32-core AMD EPYC, with stream links. **The machine was busy** with other
work throughout (a load average of 9 to 86), which shared the disk. Each row is one short run of each system, with about
8,200 scored reads, so a p99 rests on 82 of them.

    tidewater-lab generate SCENARIO --seed SEED --boxes 14 --rate 150 --objects 2000 --warmup 15s --duration 45s --out W
    taskset -c 7-9 tidewater-lab run W --system tidewater --quiet --out runs/W-tidewater
    taskset -c 7-9 tidewater-lab run W --system nginx --quiet --out runs/W-nginx

Seed 1 was generated with `--publishes 3` too. nginx went first on seed 2, except with restarts.

| scenario | seed | p99 wait, ms: Tidewater / nginx | MB between sites | stale | `stale_ms` p50, p99 | the lab a bottleneck |
| --- | --- | --- | --- | --- | --- | --- |
| `match-night` | 1 | 41.5 / 43.4 = 0.96 | 494 / 368 = 1.34 | 3.5% | 65, 383 | no |
| | 2 | 52.4 / 65.7 = 0.80 | 496 / 367 = 1.35 | 5.8% | 90, 444 | no |
| | 3 | 42.0 / 45.5 = 0.92 | 424 / 319 = 1.33 | 4.5% | 69, 277 | **yes**, for Tidewater: links 2.4 ms late at p99 |
| `transit` | 1 | 28.6 / 33.2 = 0.86 | 233 / 183 = 1.27 | 0.3% | 49, 156 | no |
| | 2 | 41.2 / 56.4 = 0.73 | 243 / 183 = 1.33 | 0.8% | 44, 158 | no |
| | 3 | 26.6 / 33.2 = 0.80 | 223 / 180 = 1.24 | 1.0% | 68, 196 | no |
| `transit-restarts` | 2 | 55.9 / 62.1 = 0.90 | 247 / 192 = 1.29 | 0.8% | 62, 303 | no |

No read or publish failed in these, none was unscored, and no promise was broken. nginx is never stale, since its
clients are told the newest version for free. Tidewater's bytes include its keepers', and it took 4 to 6 times nginx's
CPU. The restarts took its publishes' p99 from 256 to 981 ms.

Stale answers hide misses. On the match night's seed 2:

| since the publish | Tidewater's p99, ms | stale | nginx's p99, ms |
| --- | --- | --- | --- |
| under 0.1 s | 47.8 | 43% | 46.0 |
| 0.1 to 0.3 s | 46.2 | 15% | 44.5 |
| 0.3 to 1 s | 36.7 | 1.6% | 71.3 |
| 1 to 3 s | 43.4 | 0 | 65.1 |
| preloaded | 92.5 | 0 | 67.4 |

A separate script worked out `stale_ms`, and each class's and age's reads and p99, from `history.csv.gz` alone. It
agreed with both of Tidewater's reports on seed 1.

## A run that collapsed

The first try was too large for three cores: `match-night --seed 1 --boxes 18 --rate 400 --objects 3000 --warmup 20s
--duration 50s`, run with `--links packets`. Tidewater and the lab used up the cores from the first second, and the links
were 1.9 s late at p99. Half of the scored reads and all 848 scored publishes failed, with boxes out of reach of the
leader, and the `visible` promise was broken. nginx carried the same load on 19 s of CPU to Tidewater's 187, and failed
nothing. The lab called itself a bottleneck in both.

It repeats with format 5: 12,292 of 24,283 reads failed. The lab carries every packet, and shares those cores with 18 boxes, so each link stalls for longer
than an election allows. With the lab moved to a fourth core, and the boxes still on three, the links were 0.19 s late at p99. No read failed and no promise was broken,
though 50 publishes failed, and the boxes took 91 s of CPU in place of 164. That is one run of each.

## The match night's p99 is not only live reads

The run starts cold, and a sixth of its reads are maps, pages and clips. In the runs above, those that left their site
were 4.4 to 5.6% of all reads, and fresh objects that did so were another 4.0 to 4.8%. So even instant delivery of every
publish would leave the total's p99 at a far fetch. Counted from the events alone:

| `match-night` | scored reads that are a site's first of some preloaded bytes |
| --- | --- |
| as above, seed 2 | 9.3% |
| the default size, seed 1 | 4.1% |
| with `--objects 1000` | 1.1% |
| with `--objects 1000 --warmup 3m` | 0.44% |

Judge live delivery by its classes and ages, or on the last row's flags.

## Choices

All are reasoned, and not measured.

- **A read's age counts from the newest acknowledged version,** and not from the version that it got. Otherwise a stale
  answer would be filed as an old read, which is just what hid the misses. Counting from the publish's start would give
  both systems the same bands, but would mix reads that may fairly get the old version with those that may not.
- **A class is a bucket and an extension.** A column in the workload would be more exact, but the history doesn't have it,
  and others' workloads wouldn't either. Size doesn't tell a playlist from a feed.
- **Unscored reads are counted by class.** In an open loop, a slower publish turns its first readers' waits into 404s that
  aren't scored, which would look like a gain.
- **Uplinks don't grow with the demand,** as they do in the other generators. A station's line is thin whatever is on.

Not run: the default size, Varnish, `--riders h2`, `match-night-restarts`, or packet links on enough cores.
