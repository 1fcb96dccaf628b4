# Earlier benchmarks

*These are of builds whose placement and read path have since been replaced. See
[the benchmarks](../docs/BENCHMARKS.md).*

These are of builds up to `ae9e04f`, on other seeds and shorter runs. [docs/BENCHMARKS.md](../docs/BENCHMARKS.md) has
the present one.

Tidewater against nginx and Varnish, in [the lab](../docs/reference/lab.md). At 120 boxes its p99 wait was **0.55 times
nginx's** in geometric mean over the five workloads, which **misses** the target of 0.4. Those figures are from one run
each. [Smaller runs, at 48 boxes](#all-five-workloads-at-48-boxes), have both peers and the baseline.

## Setup

A quiet virtual machine with 32 AMD EPYC cores and one disk. Each run had it to itself, except where a table says
otherwise. The [workloads](../lab/workloads/README.md) have the generator's defaults, but are shorter. The seeds are
rush 901, match 902, swing 903, ebb 904 and storm 905. They were fresh, but the later builds were made after the first
results on rush.

    go build -o bin/ ./cmd/...
    bin/tidewater-lab generate rush --seed 901 --warmup 35s --duration 55s --out rush
    bin/tidewater-lab run rush --system nginx --out runs/rush-nginx
    bin/tidewater-lab run rush --system tidewater --out runs/rush-tidewater

Up to 64 GB of memory was written and freed first, since a fresh virtual machine may be slow to touch a page for the
first time. The lab's client sends `Prefer: wait=27` to every system
([why](../docs/reference/lab.md#what-a-client-does)). Without it, more of Tidewater's reads would fail during a cut.
[comparing.md](../docs/reference/comparing.md) says how the peers are set up, and how to make three alternating runs of
everything, which takes two hours and was not done.

## Runs

Times are in ms. Waits are of live reads. MB is between sites, with the warmup. Late is the p99 lateness of the lab's
player and of its links.

| workload | system | p99 | p50 | finish p99 | worst site | failed | stale | MB | visible p99 | CPU s | RSS MB | late |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| rush, 246,186 reads | nginx | 52.9 | 3.4 | 198 | 87 | 0 | 0 | 8,075 | 117 | 102 | 12 | 0.6, 0.4 |
| | nginx ¹ | 53.7 | 3.5 | 200 | 90 | 0 | 0 | 8,073 | 120 | 109 | 13 | 0.9, 0.7 |
| | Varnish ¹ ² | 62.7 | 5.7 | 214 | 102 | 0 | 0 | 8,747 | 114 | 235 | 309 | 2.3, 2.9 |
| | Tidewater bf61ead | 31.6 | 3.6 | 177 | 77 | 0 | 2 | 8,367 | 120 | 617 | 181 | 1.0, 1.7 |
| | Tidewater a5f6f03 | 31.2 | 3.5 | 181 | 72 | 0 | 4 | 8,333 | 124 | 428 | 189 | 0.8, 0.7 |
| | **Tidewater ae9e04f** | 28.5 | 3.4 | 176 | 56 | 0 | 3 | 8,328 | 103 | 415 | 186 | 0.7, 0.9 |
| match, 206,270 reads | nginx ¹ | 69.4 | 3.4 | 232 | 87 | 0 | 0 | 7,533 | 160 | 96 | 17 | 0.8, 0.7 |
| | Varnish ¹ ² | 76.5 | 4.9 | 214 | 129 | 0 | 0 | 8,244 | 148 | 218 | 272 | 1.9, 3.4 |
| | Tidewater a5f6f03 | 36.3 | 3.4 | 216 | 76 | 0 | 13 | 8,121 | 172 | 423 | 177 | 0.8, 0.8 |
| | **Tidewater ae9e04f** | 33.0 | 3.4 | 245 | 56 | 0 | 15 | 8,019 | 101 | 398 | 175 | 0.7, 0.7 |
| swing, 214,630 reads | nginx | 55.3 | 3.2 | 216 | 90 | 0 | 0 | 8,510 | 149 | 86 | 11 | 0.6, 0.3 |
| | Tidewater a5f6f03 | 41.6 | 3.4 | 212 | 75 | 0 | 5 | 9,022 | 148 | 415 | 184 | 1.3, 1.0 |
| | **Tidewater ae9e04f** | 33.9 | 3.3 | 203 | 59 | 0 | 7 | 8,913 | 119 | 383 | 171 | 0.7, 0.6 |
| ebb, 58,615 reads | nginx | 62.4 | 3.4 | 237 | 97 | 0 | 0 | 6,090 | 662 | 33 | 13 | 0.6, 0.5 |
| | **Tidewater ae9e04f** | 42.6 | 3.6 | 248 | 75 | 3 | 13 | 6,276 | 2,096 | 206 | 164 | 0.8, 1.2 |
| storm, 219,665 reads | nginx ² ³ | 71.7 | 3.4 | 588 | 6,282 | 4 | 0 | 8,257 | 2,296 | 99 | 41 | 0.7, 3.4 |
| | Tidewater a5f6f03 | 36.5 | 3.5 | 210 | 82 | 28 | 166 | 7,989 | 220 | 413 | 184 | 0.9, 1.3 |
| | **Tidewater ae9e04f** | 32.8 | 3.4 | 217 | 58 | 30 | 178 | 7,839 | 268 | 409 | 176 | 0.8, 1.1 |

¹ On 8 cores, beside three other runs: the last round of [those below](#runs-that-overloaded-the-machine). ² The lab
reported that it was a bottleneck, so these times may be too long. ³ Four violations, the first of them wrong bytes:
nginx serves a corrupted file as it is. The lab ran short of connections, and the p99 after the cut was 1,933 ms. In the
phases before, it was 62 to 70.

None of Tidewater's runs in this table broke a promise.

## Against the targets

These are ae9e04f's figures over the better peer's. At this size Varnish was run only on rush and match, where its p99
was the worse.

| | rush | match | swing | ebb | storm | geometric mean |
| --- | --: | --: | --: | --: | --: | --: |
| p99 wait | 0.54 | 0.48 | 0.61 | 0.68 | 0.46 | **0.55** |
| finish p99 | 0.89 | 1.14 | 0.94 | 1.05 | 0.37 ³ | |
| worst site's p99 | 0.64 | 0.65 | 0.66 | 0.78 | 0.01 ³ | |
| bytes between sites | 1.03 | 1.06 | 1.05 | 1.03 | 0.95 | |

| target | verdict | measured |
| --- | --- | --- |
| p99 wait 0.4× in geometric mean | **missed** | 0.55. On rush, match and swing, 98% of the slowest 1% were fetched from another site. Only 24 to 35% of the bytes pulled ahead were then read. |
| p99 wait 0.6× on each | **missed** | on swing and ebb |
| finish p99 1.1× | **missed** on match | 1.14× Varnish's, and 1.06× nginx's |
| worst site's p99, and bytes between sites, 1.1× | held | Over whole runs. In match's first scored phase the bytes were 1.24×. |
| failed reads 1.1×, or under 0.01% | **missed** on storm | 0.014% against 0.002%. All 30 were in the cut, with no floor copy in reach. They were very likely 404s for new names, which has [since been fixed](reading-through-a-cut.md#a-name-published-a-moment-ago). |
| stale reads under 1% | held | 0.08% at most, cuts included |
| flash crowd: 1.2 copies an uplink | **not shown** | The lab's rough estimate is 1.01 at the median site and 1.71 at the worst. For nginx it is 0.90 and 1.47. |
| flash crowd: three times one copy's time, plus 1 s | held from each site's first request | 6.8 s of 13 (nginx 6.3). From the acknowledgement, with the wait for someone to ask, it was 18.8 s (nginx 24.3). |
| flash crowd: other reads' p99 at most doubles | held | 36.0 ms before, 35.9 during |
| swing: bytes 1.1× in each phase | held | 765, 952, 1,178 and 1,131 MB at periods of 2, 8, 30 and 120 s, against 753, 970, 1,188 and 1,095 |
| swing: bytes that ride on no read under 5% of those served | **borderline** | Pulls ahead were 4.7% over the run, and 5.7% with placement's and the ledger's messages. Not measured by phase. |
| swing: no floor copy goes back and forth | held | none moved |
| p99 of 150 ms with 5% of boxes down | held | 30.7 ms (nginx 68.6) |
| a new version everywhere in 1 s at p99 | **missed** on ebb | 2.1 s there, with its pauses and cuts; 101 to 268 ms on the others |

Tidewater pays in processor time: four to six times nginx's. Not measured at this size: repeats, an origin with
10 Gbit/s, the baseline, and a pure Zipf law. The
[comparison with a central planner](rules.md#against-a-planner-that-knows-everything) is in the journal.

## All five workloads, at 48 boxes

This is the only complete comparison: five workloads, five contenders and three rounds, at `ae9e04f`. It is smaller than
the 100 to 150 boxes that the targets are set for, and smaller networks suit Tidewater better. Each round of each
workload had a virtual machine of 8 cores to itself, on which the contenders ran one after another, in an order that
changed with the round. The seeds, 951 to 955, were not used in tuning.

    bin/tidewater-lab generate rush --seed 951 --boxes 48 --warmup 30s --duration 50s --out rush
    bin/tidewater-lab compare rush --out results --system tidewater --system 'baseline=tidewater --binary ./baseline' \
        --system nginx --system varnish --system 'fast=nginx --origin-mbit 10000'

The p99 wait of live reads in ms, in each round. The ratio is of Tidewater's median to the better peer's. The baseline
is `d60818b`.

| workload | Tidewater | baseline | nginx | Varnish | nginx, 10 Gbit/s origin | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| rush | 24.5, 24.3, 24.4 | 29.1, 28.9, 28.8 | 64.2, 64.3, 64.2 | 67.2, 67.0, 67.1 | 64.5, 64.2, 64.2 | **0.38** |
| match | 27.6, 29.5, 27.4 | 32.6, 34.1, 33.6 | 69.2, 70.0, 69.1 | 70.1, 70.1, 70.0 | 69.1, 69.8, 69.2 | **0.40** |
| swing | 24.7, 24.8, 24.7 | 27.9, 28.2, 28.0 | 58.7, 58.9, 58.7 | 58.9, 59.0, 58.9 | 58.7, 58.8, 58.7 | **0.42** |
| ebb | 29.8, 29.2, 28.7 | 33.5, 32.5, 32.8 | 62.6, 62.4, 62.3 | 62.8, 62.6, 62.5 | 62.6, 62.4, 62.4 | **0.47** |
| storm | 29.1, 28.9, 29.2 | 34.2, 35.0, 34.2 | 51.5†, 51.6†, 51.9† | 50.5, 50.6, 50.5 | 51.5†, 51.9†, 51.5† | **0.58** |

† The lab reported that it was a bottleneck. nginx also served corrupted bytes in every storm. No run of Tidewater or of
the baseline broke a promise.

**In geometric mean the ratio is 0.44**, the same against a 10 Gbit/s origin, and 0.52 for the baseline. That misses the
target of 0.4, and meets the 0.6 for each workload.

What it cost, as Tidewater / the peer: medians, but each run's failed reads, and the worst run's stale reads, visibility
and pulls.

| workload | finish p99, ms | worst site, ms | MB between sites | failed reads | stale reads | visible p99, ms | pulled / served | CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rush | 131 / 162 (0.81) | 43 / 90 (0.48) | 2665 / 2746 (0.97) | 0, 0, 0 / 0, 0, 0 | 0.007% | 89 | 3.8% | 83 / 25 (3.24) |
| match | 355 / 276 (1.29) | 46 / 110 (0.42) | 3483 / 3420 (1.02) | 0, 0, 0 / 0, 0, 0 | 0.004% | 95 | 4.2% | 89 / 20 (4.40) |
| swing | 103 / 147 (0.70) | 33 / 64 (0.51) | 2463 / 2481 (0.99) | 0, 0, 0 / 0, 0, 0 | 0.003% | 82 | 3.7% | 66 / 17 (3.88) |
| ebb | 117 / 152 (0.77) | 47 / 80 (0.59) | 1920 / 1951 (0.98) | 0, 0, 0 / 0, 0, 0 | 0.033% | 1995 | 5.5% | 38 / 8 (4.83) |
| storm | 202 / 122 (1.65) | 49 / 64 (0.77) | 2645 / 2914 (0.91) | 9, 10, 8 / 0, 0, 0 | 0.062% | 1295 | 3.9% | 72 / 42 (1.74) |

- **Missed: finish p99** in match (1.29) and storm (1.65), against 1.1. Match was 0.78 one commit earlier, at `a5f6f03`,
  when its p99 wait was 31 ms and its worst site's 76: the [last change to pacing](pacing.md#thin-uplinks-at-full-size)
  bought the one with the other. Storm's was not looked into.
- **At the limit: failed reads** in storm, 0.010–0.012% against 0.01%. In a repeat, all were
  [404s at a box just cut off](reading-through-a-cut.md#a-name-published-a-moment-ago), for names first published on the
  other side.
- **Missed: visible in 1 s** in the two workloads with faults. It was under 0.1 s in the others. The cause was a paused
  relay, and has [since been fixed](ledger-following.md#a-relay-that-is-paused).
- **Held: swinging demand.** In the four phases, bytes between sites were 0.89 to 0.99 times nginx's, and no floor copy
  moved. Pulls were 3.7% of the bytes served; that was measured over the whole run, not phase by phase.
- **Held: failures at peak.** With two boxes of 48 down, the live p99 was 29 ms, against 150.
- **Held: the [harsher flash crowd](flash-crowd.md),** in three runs at `ae9e04f`: everywhere in 6.3, 6.9 and 8.2 s
  (against 13), with at most 1.13 to 1.16 copies on an uplink (1.2). Other reads' p99 went from 35 to 52 ms, from 34 to
  68 and from 36 to 72, which is right at the limit of double.

## Runs that overloaded the machine

The first attempt played rush and match side by side on disjoint cores, for three alternating rounds, at 4e43eb6: the
four peers' runs on 8 cores each, and then Tidewater's two on 16 each.

    lab/workloads/together.py 'rush --system nginx' 'rush --system varnish' 'match --system nginx' 'match --system varnish'
    lab/workloads/together.py 'rush --system tidewater' 'match --system tidewater'

The lab reported that it was a bottleneck in all but nginx's third round. Each cell has the live p99 in ms, the failed
reads, and the player's lateness in ms.

| | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| rush, nginx | ∞; 16,466; 5 | 304; 0; 67 | 53.7; 0; 0.9 |
| rush, Varnish | ∞; 2,895; 9,172 | 28,909; 461; 26,940 | 62.7; 0; 2.3 |
| rush, Tidewater | ∞; 42,331; 32,683 | ∞; 23,170; 40,102 | 29,981; 1,388; 28,687 |
| match, nginx | 75.5; 0; 5 | 243; 0; 39 | 69.4; 0; 0.8 |
| match, Varnish | 17,696; 0; 15,184 | 22,807; 1; 21,381 | 76.5; 0; 1.9 |
| match, Tidewater | ∞; 101,805; 25,110 | ∞; 10,419; 38,246 | 21,938; 161; 19,440 |

These don't compare the systems, but they do show a weakness. Alone, that Tidewater and the lab took about 20 cores
while the caches were cold, and 12 afterwards. Given 16, it fell behind in the warmup in all six runs and never
recovered, with 220,000 to 350,000 hedges a run. Its third rush had 10 violations (the first was `visible`; the others
weren't kept), and each peer's first rush had 21. Later builds take a third less CPU. They also
[shed load](overload.md), and on 8 cores failed no read.

## Seeds 1401 to 1405, on `bdffe1c`

Seeds 1401 to 1405, at 100 boxes, after [the changes that a second generator led to](another-town.md), which took 3 to
7% off the p99 on the same seeds. Runs went two at a time, on 16 cores each.

**Only storm was run in alternation.** For the others, a first attempt had no peers installed, and in a second
Tidewater's runs were cut off by a time limit of 230 s. So the three runs of `eaf215f`, the peers' one run each, and the
one run of `bdffe1c` are from three machines. Storm is all of `bdffe1c`, on a shared machine, with 8 cores for each
peer.

| workload | p99 wait, ms | on `bdffe1c` | nginx | Varnish | ratio | finish p99: ours, nginx, Varnish | bytes, against nginx's |
| --- | --- | --- | --- | --- | --- | --- | --- |
| rush | 25.3†, 24.8, 24.5 | 23.4 | 39.8 | 40.6 | **0.62** | 97, 124, 114 | 1.03 |
| match | 26.3, 26.2, 27.1† | 24.7 | 45.3 | 46.8 | **0.58** | 144, 175, 194 | 1.07 |
| swing | 28.2, 28.0, 28.7† | 26.2 | 81.7 | 82.6 | **0.35** | 124, 228, 174 | 1.04 |
| ebb | 36.5†, 33.6†, 33.7† | 32.2 | 52.0 | 52.8 | **0.65** | 155, 183, **132** | 1.04 |
| storm | | 34.5, 32.1, 32.5 | 115†, 163†, 118† | 91†, 146†, 78† | **0.44** | 205, 442†, 368† | 0.97 |

The lab held the peers back badly as the storm cleared, so its ratio is to 74.5 ms, Varnish's p99 in an earlier round
with more cores. In that round `eaf215f` gave 29.6 ms, and finished in 184 ms against Varnish's 176.

The geometric mean is **0.51**, so 0.4 is still missed, and 0.6 is missed on rush and ebb. On ebb, large reads finished
1.18 times later than Varnish's, though sooner than nginx's. No run of Tidewater failed a read or broke a promise. In
the harsh flash crowd, run twice beside other work, every site had the clip in 6.8 and 6.2 s. Other reads' p99 went from
35 ms to 80 and 74, **over the limit of double**. Swing's share of bytes that ride on no read was not measured again.
