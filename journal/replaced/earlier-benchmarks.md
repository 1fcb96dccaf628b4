# Earlier benchmarks

*These are of builds whose placement and read path have since been replaced. See
[the benchmarks](../../docs/BENCHMARKS.md).*

These are of builds up to `ae9e04f`, on other seeds and shorter runs. [docs/BENCHMARKS.md](../../docs/BENCHMARKS.md) has
the present one.

Tidewater against nginx and Varnish, in [the lab](../../docs/reference/lab.md). At 120 boxes its p99 wait was **0.55 times
nginx's** in geometric mean over the five workloads, which **misses** the target of 0.4. Those figures are from one run
each. [Smaller runs, at 48 boxes](#all-five-workloads-at-48-boxes), have both peers and the baseline.

## Setup

A quiet virtual machine with 32 AMD EPYC cores and one disk. Each run had it to itself, except where a table says
otherwise. The [workloads](../../lab/workloads/README.md) have the generator's defaults, but are shorter. The seeds are
rush 901, match 902, swing 903, ebb 904 and storm 905. They were fresh, but the later builds were made after the first
results on rush.

    go build -o bin/ ./cmd/...
    bin/tidewater-lab generate rush --seed 901 --warmup 35s --duration 55s --out rush
    bin/tidewater-lab run rush --system nginx --out runs/rush-nginx
    bin/tidewater-lab run rush --system tidewater --out runs/rush-tidewater

Up to 64 GB of memory was written and freed first, since a fresh virtual machine may be slow to touch a page for the
first time. The lab's client sends `Prefer: wait=27` to every system
([why](../../lab/bench/README.md#what-a-client-does)). Without it, more of Tidewater's reads would fail during a cut.
[comparing.md](../../docs/reference/comparing.md) says how the peers are set up, and how to make three alternating runs of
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
  when its p99 wait was 31 ms and its worst site's 76: the [last change to pacing](../pacing.md#thin-uplinks-at-full-size)
  bought the one with the other. Storm's was not looked into.
- **At the limit: failed reads** in storm, 0.010–0.012% against 0.01%. In a repeat, all were
  [404s at a box just cut off](reading-through-a-cut.md#a-name-published-a-moment-ago), for names first published on the
  other side.
- **Missed: visible in 1 s** in the two workloads with faults. It was under 0.1 s in the others. The cause was a paused
  relay, and has [since been fixed](../ledger-following.md#a-relay-that-is-paused).
- **Held: swinging demand.** In the four phases, bytes between sites were 0.89 to 0.99 times nginx's, and no floor copy
  moved. Pulls were 3.7% of the bytes served; that was measured over the whole run, not phase by phase.
- **Held: failures at peak.** With two boxes of 48 down, the live p99 was 29 ms, against 150.
- **Held: the [harsher flash crowd](../flash-crowd.md),** in three runs at `ae9e04f`: everywhere in 6.3, 6.9 and 8.2 s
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
[shed load](../overload.md), and on 8 cores failed no read.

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

## The audited build

This is `328b49a`, which passed the [closing audit](../audits/closing-audit.md). The seeds are fresh: 1501 to 1505, in the table's
order, with the commands of the [setup](#how-those-were-run) below. There were three rounds, in each of which the peers
ran and then Tidewater. Rush and match had a quiet machine of 32 cores. The others had 16 cores of a machine whose other
half was busy, and their disks were in memory. The peers shared those cores, except in storm.

The p99 of live reads is in ms, for each round. The other columns are ratios of medians: to whichever peer was better at
that, and for CPU to nginx.

| workload | Tidewater | nginx | Varnish | p99 wait | finish p99 | worst site | bytes | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rush | 24.8, 24.7, 24.2 | 60.4, 60.1, 60.1 | 61.4, 61.1, 61.1 | **0.41** | 0.78 | 0.56 | 1.03 | 4.0 |
| match | 26.6, 27.3, 26.7 | 49.0, 49.1, 48.9 | 52.2, 52.3, 51.8 | **0.54** | 0.84 | 0.76 | 1.06 | 4.0 |
| swing | 22.0, 22.1, 22.1 | 60.3, 60.2, 60.2 | 61.3, 61.3, 61.4 | **0.37** | 0.73 | 0.42 | 1.02 | 4.3 |
| ebb | 30.9, 30.9, 31.3 | 50.6, 50.7, 50.8 | 51.7, 51.7, 52.0 | **0.61** | 1.04 | 0.70 | 1.03 | 6.8 |
| storm | 29.4, 29.7, 28.6 | 71.1, 71.1, 70.9 | 72.7†, 72.6†, 72.8† | **0.41** | 0.80 | 0.43 | 1.02 | 4.4 |

† The lab reported that it was a bottleneck, so the time may be too long.

Ebb misses the target of 0.6 for each workload. No run of Tidewater failed a read or broke a promise; at most 0.04% of a
run's reads were stale, and a new version was everywhere in 202 ms at p99. In each storm, nginx served corrupted bytes.
**The step from 0.51 is the towns' doing, not the build's:** nothing that places a copy has changed since that was
measured. On `93ac17e`, a little earlier, and on quiet machines with real disks, the first four gave 0.40, 0.54, 0.39
and 0.62. In one more run of it, on a busy machine with a throwaway log of every request, pulls ahead in swing were 3.5,
3.2, 3.0 and 2.1% of the bytes served in its four phases, against a limit of 5. The harsh flash crowd was not run again:
it last [missed](earlier-benchmarks.md#seeds-1401-to-1405-on-bdffe1c) its limit on other reads.

What follows is a fuller comparison of `5f219b5` and `d9bfee2`, on seeds 1201 to 1205.

### How those were run

    go build -o bin/ ./cmd/...
    bin/tidewater-lab generate rush --seed 1201 --boxes 100 --out rush    # match 1202, swing 1203, ebb 1204, storm 1205
    lab/workloads/together.py 'rush --system nginx' 'rush --system varnish'
    lab/workloads/together.py 'rush --system tidewater'

The [workloads](../../lab/workloads/README.md) start cold, warm up for 45 s and are scored for 75. No rule was tuned on
these seeds, though a trial of swing showed up [a stall](thin-uplinks.md) that was then fixed; that trial gave 30.4 ms.
There were three rounds on virtual machines of 32 AMD EPYC cores. In each, the two peers ran side by side on 16 cores
each, and then Tidewater ran alone. Rush, match and ebb had a quiet machine. Swing and storm had another, with some
light work beside them. The build is `5f219b5`, except that storm's last two rounds and swing's last are of `d9bfee2`,
which has the closing check's fixes.

[comparing.md](../../docs/reference/comparing.md) says how the peers are set up. The lab's client sends `Prefer: wait=27`
to every system ([why](../../lab/bench/README.md#what-a-client-does)). Without it, some of Tidewater's reads would fail
during a cut.

### The p99 wait

Of live reads, in ms, in each round. The ratio is of medians, to the better peer. The baseline (`d60818b`) and the fast
origin are single runs, made earlier on a shared machine.

| workload | Tidewater | nginx | Varnish | baseline | nginx, 10 Gbit/s origin | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| rush | 28.2, 28.3, 28.3 | 52.3, 52.3, 52.8 | 53.4, 53.4, 53.9 | 34.3 | 52.3 | **0.54** |
| match | 23.3, 23.3, 23.5 | 46.7, 46.8, 46.7 | 48.3, 48.4, 48.5 | 32.4 | 46.7 | **0.50** |
| swing | 26.9, 26.8, 26.8 | 64.7, 64.7, 64.7 | 66.5, 66.4, 66.2 | 33.7 | 65.3 | **0.41** |
| ebb | 31.6, 31.7, 32.0 | 52.2, 56.1†, 52.3 | 52.6, 53.4†, 52.8 | 36.9† | 52.2 | **0.61** |
| storm | 24.1, 24.0, 23.6 | 50.1, 51.2†, 49.3† | 48.3†, 51.3†, 48.2† | 34.2† | 50.4† | **0.50** |

† The lab reported that it was a bottleneck, so the time may be too long.

The geometric mean is 0.51, or 0.50 against the fast origin. The baseline's is 0.65. No run of Tidewater broke a
promise; nginx served corrupted bytes in the storm. On the last build, `d9bfee2`, one more run each gave 28.4 ms on
rush, 23.5 on match and 31.4 on ebb, with no failed read or broken promise. The peers were not run again beside those.

### What it cost

Tidewater / the peer, as medians. Failed reads, stale reads and visibility are Tidewater's worst run.

| workload | finish p99, ms | worst site's p99, ms | MB between sites | failed | stale | visible p99, ms | CPU s, against nginx |
| --- | --- | --- | --- | --- | --- | --- | --- |
| rush | 136 / 164 (0.83) | 50 / 78 (0.64) | 7,694 / 7,526 (1.02) | 0 | 0.004% | 99 | 363 / 104 |
| match | 119 / 146 (0.81) | 50 / 81 (0.62) | 8,114 / 7,741 (1.05) | 0 | 0.006% | 107 | 339 / 90 |
| swing | 136 / 174 (0.78) | 54 / 95 (0.57) | 8,038 / 7,873 (1.02) | 0 | 0.002% | 109 | 313 / 83 |
| ebb | 136 / 142 (0.96) | 54 / 71 (0.75) | 5,934 / 5,851 (1.01) | 0 | 0.024% | 274 | 191 / 31 |
| storm | 133 / 146 (0.91) | 54 / 96 (0.56) | 8,144 / 8,718 (0.93) | 0 | 0.030% | 207 | 294 / 74 |

### Those runs against the targets

| target | verdict | measured |
| --- | --- | --- |
| p99 wait 0.4× in geometric mean | **missed** | 0.51 |
| p99 wait 0.6× on each | **missed** on ebb | 0.61. Its few reads probably leave the sites colder. |
| finish p99, worst site, failed reads and bytes within 1.1×; stale under 1% | held on these five | above, but finish p99 was missed in the metro below. Bytes were 1.09× on two other workloads, one with tight disks and one of single-box sites. |
| flash crowd: 1.2 copies an uplink, and everywhere in 13 s | held, at 52 boxes | In [the harsh crowd](../flash-crowd.md), 1.13 copies, and 6.3 and 6.6 s; up to 17 s on an overloaded machine. In match, 6.3 to 6.7 s from each site's first request. The lab's rough count of copies there is 1.4 to 1.6 at the worst site, and 1.6 for nginx. |
| flash crowd: other reads' p99 at most doubles | **borderline** | Unchanged in match. In the harsh crowd, 37 to 70 ms and 35 to 76. |
| swing: bytes 1.1× in each phase | held | 0.97 to 1.02 |
| swing: bytes that ride on no read under 5% of those served | held | 4.2, 3.6, 3.3 and 2.9% at periods of 2, 8, 30 and 120 s, in one run of a build that logged every request. It was 8.4% in the warmup. |
| swing: no floor copy goes back and forth | held | None can move in less than the idle time, an hour. |
| p99 of 150 ms with 5% of boxes down | held | 25 ms |
| a new version everywhere in 1 s at p99 | held | above |

**Why 0.4 was missed.** Nearly all of the slowest hundredth are a site's first read of something, and
[the links alone](thin-uplinks.md) would put their p99 at about 24 ms. Only a copy made ahead helps, and each per cent
off the p99 [cost about a per cent more bytes](ahead-of-demand.md#a-second-search-which-found-a-plateau), of which we
allow ourselves a tenth more than a cache. The p99 falls as a network warms: in swing, from 29 ms in the first scored
phase to 24 in the last.

The ratio depends much on the town. These are single runs of earlier builds on a busy machine, against nginx alone:

| `generate rush` with | p99, ms | nginx | ratio | |
| --- | --- | --- | --- | --- |
| `--seed 21 --warmup 35s --duration 45s`, which has a central origin | 28.9, 29.1 | 42.5 | 0.68 | |
| `--seed 26 --shape metro --warmup 35s --duration 45s`: 98 sites of one or two boxes | 45.9, 52.1, 57.6 | 67.3 | 0.68 to 0.86 | The lab was a bottleneck in all three. **Finish p99 was 379 to 460 ms against 307, over the limit.** With cores to spare, `fdabfe9` gave 39.7 ms against 67.1, and finished in 256 against 306, for 1.08 times the bytes. |
| `--seed 33 --boxes 56 --one-hit -1 --zipf 0.9 --disk-factor 2 --warmup 60s --duration 240s` | 27.4 | 60.8 | 0.45 | |

The [comparison with a central planner](rules.md#against-a-planner-that-knows-everything) has its own entry.

## Warm days before disks set room aside, on `c4a2f09`

`generate W --seed S --boxes 32`, on packet links, beside [the same runs of nginx](../past-benchmarks.md#warm-days).
These missed the targets for bytes on all three workloads and for the p99 on patchwork, which is what
[the floor's new rule](../second-day.md#what-real-processes-changed) is for. A round on seed 201 was spoiled for every
system by a busy host: 19.8, 28.7 and 63.6 ms, against nginx's 67.9, 76.0 and 121.0.

| workload | seed | p99 ms | worst site | finish p99 | MB between sites | in the warmup | left the site |
| --- | --- | --: | --: | --: | --: | --: | --: |
| weekday | 202 | 9.2 | 32.7 | 274 | 9,211 | 9,114 | 0.73% |
| weekday | 203 | 13.5 | 35.5 | 249 | 11,965 | 13,127 | 1.22% |
| matchday | 202 | 13.6 | 30.1 | 517 | 9,904 | 8,834 | 1.12% |
| matchday | 203 | 18.9 | 31.5 | 378 | 12,884 | 11,790 | 1.67% |
| patchwork | 202 | 42.3 | 125 | 784 | 12,541 | 12,889 | 5.21% |
| patchwork | 203 | 29.7 | 93.6 | 533 | 12,088 | 10,936 | 3.26% |

On seed 201, `weekday-flash` gave 16.9 ms. `weekday-swing` gave 44.2 ms in a run that was spoiled (the links were
13.8 ms late), in which 34 reads waited a second for a box; we didn't find out whether the lab or the box was the cause.

## The first harder day

The generator now has [more viewers on trains, maps read by the tile, and more seeks](../../lab/workloads/README.md#two-days),
and nginx fetches the next range. Build `c7788ee`, at 64 boxes on packet links, on a seed that no rule was tuned on.
**This is one run of each, of half the default length, and Varnish has not played it.** Each Tidewater had a machine of
32 cores to itself, and nginx half of one.

    tidewater-lab generate weekday --seed 301 --duration 5m --out weekday
    tidewater-lab run weekday --links packets --system tidewater --out runs/tidewater     # and nginx
    tidewater-lab report runs

| system | mean | p99 | ratio | left the site | worst site | finish p99 | MB between sites | in the warmup | CPU s |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| **Tidewater** | 2.65 | 21.9 | **0.304** | 1.21% | 125 | 1,006 | 13,546 | 13,313 | 425 |
| `eae78ba`† | 4.45 | 46.2 | | 1.44% | 113 | 760 | 12,857 | 12,679 | 547 |
| nginx | 6.78 | 72.0 | | 6.12% | 739 | 1,015 | 13,063 | 13,052 | 203 |

No read failed, and no promise was broken. The p99 lies on the cliff where reads begin to leave their site: the 98.4th
percentile is 8.4 ms, and the 99.4th is 43.7. The aim of 0.3 was **just missed.** The worst site, the finish and the bytes
were within their limits, the finish only just, and it was slower than `eae78ba`'s.

**The aim of 0.7 of `eae78ba`'s p99 is not shown.** Its run above was spoiled, with links 6 ms late, which flatters
us. The fair pairs are from development, side by side on one machine, on workloads that the rules were tuned on, with
the rules as they stood at about `273f395`:

| workload | p99 | `eae78ba`'s | ratio | nginx's | finish p99: ours, `eae78ba`'s, nginx's | bytes over nginx's; without its `mirror` |
| --- | --: | --: | --: | --: | --- | --- |
| `weekday --seed 12 --boxes 32 --duration 210s`, packet links | 19.9 | 21.6 | 0.92 | 44.0 | 159, 146, 193 | 1.00; 1.11 |
| `commute.py 1 DIR 200`, stream links | 10.1 | 13.8 | 0.73 | 54.4 | **279**, 184, 183 | 0.99; 1.36 |

Guesses at arriving riders were made to give way to reads after that, which took commute's finish to 230 to 260 ms.

**Three attempts to run two or three networks of 64 boxes at once on that machine collapsed,** for `eae78ba` as for this
build, and for nginx when it ran beside them. The lab's links ran 70 to 310 ms late and its clients ran out of
connections. Up to a third of Tidewater's reads failed, and half of `eae78ba`'s, and the lab reported missed `visible`
deadlines for all three. In the one whose second day recovered (`--rate 2400 --duration 7m`, also spoiled), the p99s were
43.7, 45.4 for `eae78ba` and 77.2 for nginx. Matchday and patchwork have no run of this build.

**Cold,** `rush --seed 1801 --boxes 100` on stream links, once. The other four cold workloads were not repeated.

| system | mean | p99 | ratio | left the site | worst site | finish p99 | MB between sites | CPU s |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| **Tidewater** | 4.02 | 29.4 | **0.56** | 8.9% | 52.7 | 119 | 6,466 | 337 |
| nginx | 7.49 | 52.5 | | 19.7% | 83.8 | 145 | 5,011 | 117 |

That is [as it was](../past-benchmarks.md#a-cold-start), on 1.29 times the bytes, and still **misses** the aim of 0.4.

**Hard links,** on seeds 31 to 33 beside nginx: no read failed, and 29 of the 30 waits and 9 of the 10 finishes met
[the target](../past-benchmarks.md#hard-links). Both **misses** were with stock TCP: small reads beside downloads on a shared link (466 ms to
nginx's 350), and the finish with jitter (10.2 s to 6.2). The same seeds were then played beside `eae78ba`, to see whether
this build had caused them. It had 342 ms and 5.6 s, and `eae78ba` 346 ms and 6.1 s.

[The journal](../trains-and-tiles.md) has the causes, and what was tried.

## A cold start at `169fa7e`

Build `169fa7e` on 100 boxes, from empty caches, on links that lose nothing: `generate rush --seed 1701 --boxes 100`,
and so on. **Each is one run, against nginx alone,** whose runs but for rush were on another machine of the same kind.
Cells are Tidewater / nginx. The budget for prefetching was lowered after a run on these seeds.

| workload | p99 | ratio | worst site | finish p99 | MB between sites | CPU s |
| --- | --- | --: | --- | --- | --- | --- |
| rush 1701 | 29.7 / 54.7 | 0.54 | 49.8 / 90.6 | 150 / 207 | 5,851 / 4,729 | 305 / 103 |
| match 1702 | 31.8 / 53.9 | 0.59 | 44.8 / 67.9 | 170 / 201 | 5,751 / 4,508 | 295 / 93 |
| swing 1703 | 27.5 / 47.1 | 0.58 | 49.6 / 69.5 | 164 / 196 | 4,670 / 3,701 | 289 / 93 |
| ebb 1704 | 36.4 / 55.5 | 0.66 | 55.3 / 73.6 | 149 / 163 | 1,988 / 1,562 | 163 / 31 |
| storm 1705 | 36.7 / 68.9 | 0.53 | 58.6 / 78.3 | 235 / 229 | 5,247 / 4,128 | 303 / 98 |

No read failed. The geometric mean is 0.58, which **misses** the aim of 0.4, and ebb misses 0.6. **It is no better than
`5201550`, and probably worse.** That build gave 32.1, 30.1, 27.1, 38.0 and 42.8 ms on these seeds even in spoiled runs,
and 0.46 on [other seeds](earlier-benchmarks.md#the-audited-build), for about nginx's bytes.
[The journal](../second-day.md#a-cold-network-is-on-a-plateau) has the causes, and what was tried.
