# Trains and tiles

## The problem

On our own second days the p99 was 0.12 to 0.16 of nginx's. On days that an independent check wrote it was 0.43 and
0.20. The p99 has a cliff where 1% of reads leave their site: our workloads stayed under it, and those did not. Of their
1.35% of slow reads, 0.55 were jumps into a large object, 0.4 its first range, and 0.25 a next range, nearly always of a
rider who had moved on.

## The instruments came first

- **The warm days are harder,** by amounts that [the seed draws](../lab/workloads/README.md#two-days). In the model the
  old rules now send 0.8 to 2.1% of reads out of their site. [`commute.py`](../lab/workloads/commute.py) is a second
  generator, with irregular trains and aligned ranges.
- **nginx fetches the next range.** It has no arithmetic, so the slice is looked up in a generated `map`. A `mirror`
  holds its client's connection until it ends, so the edge's goes to a server that answers at once and mirrors again.
  It gains little, since far more than 1% of nginx's reads leave the site anyway. One run each:

  | p99 in ms / MB between sites | without | with |
  | --- | --- | --- |
  | `weekday --seed 12 --boxes 32 --duration 210s`, packet links | 47.3 / 3,844 | 44.0 / 4,238 |
  | `commute.py 1 DIR 200`, stream links | 53.3 / 3,796 | 54.4 / 5,226 |

  So **the mirror mostly makes our bytes look better.** Against nginx without it they would be 10 to 38% higher.
- **Reports** give the mean and the share of reads that left their site, for the peers too, and draw every percentile.

Model figures below are **bytes / per cent of reads that left their site**, on `weekday --seed 12`,
`matchday --seed 13`, `patchwork --seed 14` and `commute.py 1`. Bytes are a multiple of an ideal cache's. Constants were
edited for each row, on these workloads only; [the benchmarks](past-benchmarks.md) use other seeds. The model's p99
says little here: it is 4.0 ms anywhere under the cliff.

## Who will be at the next station?

A request names no client. But if a range begins where one in a neighbouring site has just ended, that is the same
viewer. The trouble is that only 5 to 10% of ranges go on in another site, and a wrong guess costs 256 KB. We scored some
signs offline, from the workloads' files. Cells are the share of moves foreseen / the share of guesses that came true,
guessing wherever the chance was over 8%.

| sign | weekday | matchday | commute |
| --- | --- | --- | --- |
| which pair of sites it is | 0 | 0 | 0 |
| where this viewer came from, and how long ago | 0.06 / 0.34 | 0.16 / 0.26 | 0.07 / 0.16 |
| **somebody else has just arrived from there** | 0.38 / 0.14 | 0.36 / 0.13 | 0.45 / 0.15 |
| both | 0.38 / 0.16 | 0.38 / 0.15 | 0.48 / 0.17 |

We had expected to learn the railway and send each next range down it. That never pays: no pair's chance reached 8%.
Following one viewer from stop to stop is precise, but few clips last for two stops. What works is that riders come by the
trainload. A scale model has one to four viewers on a train, and a real one should have many more, which would help; we
have no data to show it.

So `rules.Trains` keeps only that sign. It lives at one box of each site, since a box alone sees too few arrivals.
Scent could not carry the ranges: it is a second or two late, and goes to 24 sites. They have
[their own messages](../docs/design/placement.md#sessions-follow-trains), to seven sites at most.

| | weekday | matchday | patchwork | commute |
| --- | --- | --- | --- | --- |
| no trains (`model --no-trains`) | 1.132 / 0.91 | 1.223 / 0.98 | 1.073 / 1.90 | 1.202 / 0.78 |
| guess from a chance of 0.17 | 1.144 / 0.88 | 1.236 / 0.96 | 1.075 / 1.89 | 1.254 / 0.71 |
| **from one in eight** | 1.157 / 0.88 | 1.250 / 0.95 | 1.078 / 1.89 | 1.306 / 0.66 |
| from 0.1 | 1.164 / 0.86 | 1.265 / 0.94 | 1.082 / 1.88 | 1.340 / 0.64 |

These are dear bytes: on commute, 9% more for 15% fewer misses. With no least chance it was 14%, since on a warm day the
budget doesn't bind and the price of waste is next to nothing. A least price for all prefetching did the same job, but
a high one also stops the long shots that a cold network lives on: rush's p99 went from 21.2 to 22.4 ms.

Knowing that the last station has the range costs no bytes, and shortens the misses that remain. It took the p99.5 from
36 to 32 ms on patchwork, and by a millisecond or less elsewhere.

## Tiles

Half to nine tenths of the tiles that missed had never been read in their site, so no way of keeping could help.

| per cent of reads that were tiles and left their site / bytes | weekday | patchwork | commute |
| --- | --- | --- | --- |
| as it was | 0.37 / 1.054 | 0.86 / 1.029 | 0.35 / 1.121 |
| **the rest of a tile's piece is a candidate** | 0.23 / 1.084 | 0.63 / 1.061 | 0.16 / 1.172 |
| and the pieces on either side | 0.24 / 1.087 | 0.66 / 1.066 | 0.15 / 1.178 |
| or the tiles that neighbours read | 0.22 / 1.090 | 0.63 / 1.067 | 0.16 / 1.166 |

The first is three lines, and the others added nothing. The old rule also fetched the tile after each tile, as if it were
a next range. Its record looked fair, probably because the hints that came true were of popular tiles, which the site had anyway. It is
now kept for folders where most readers go straight on, which saved 1 to 3% of the bytes.

## Seeks and first ranges

**Seeks did not get rarer, whatever we tried.** By a rough count a site has disk for a quarter of the ranges' starts, and about half
of the seeks that missed were to a place that nobody there had read. Valuing a piece by the chunks held, keeping only a
start's own chunks, and taking every range's start for a likely target each moved the misses by 0.01 to 0.04.

They did get shorter. A copy now counts a neighbour's reader who waits on it, so a neighbourhood keeps what it shares.
The p99.5 went from 22 to 19 ms on matchday and from 36 to 30 on patchwork, for 1% more bytes.

First ranges answer to the price of a byte, which divides a full disk between starts and what is read most:

| one slow read is worth | weekday | matchday | patchwork | commute |
| --- | --- | --- | --- | --- |
| 500 KB, as it was | 1.112 / 0.93 | 1.191 / 1.00 | 1.057 / 1.94 | 1.253 / 0.71 |
| 1 MB, as in the table of trains | 1.157 / 0.88 | 1.250 / 0.95 | 1.078 / 1.89 | 1.306 / 0.66 |
| 2 MB | 1.211 / 0.83 | 1.329 / 0.91 | 1.096 / 1.86 | 1.377 / 0.64 |

It is now 750 KB. **Every lever lay near one line: a per cent of bytes buys one to three per cent of the misses.** That
includes the margin over the rent, and a steeper cost for long waits.

## The forecast has four traits

Each of the seven was switched off alone, warm and cold, and then in groups. Without the count of reports, the folder and
the size, the four warm days had 1.105 / 0.96, 1.179 / 1.03, 1.060 / 1.96 and 1.245 / 0.81, against 1.099 / 0.97,
1.188 / 1.06, 1.065 / 2.00 and 1.244 / 0.82. So those went. With one trait alone, misses rose by up to 6%. Which neighbour
reported a read is worth nothing on these days, and stays because a test shows a railway on which it matters.
**That was a mistake,** and [two came back](full-disks-and-finishes.md).

## What is neither distance nor wire

We logged every start that a box fetched. On stream links a far one took under 1 ms more than its round trip and its
time on the wire, at the median. On packet links with BBR a large one took 4.6 ms more, and one in ten 16 ms or more. In
the logs its chunks come evenly, but well below the link's speed. We believe that BBR paces a connection that only ever
carries bursts at the rate that it has seen, which is about a burst for each round trip. Reno
[was tried before](pacing.md#what-failed), and we found no other cure.

**Inside a site, bulk was not paced at all.** Sending the rest of a read at a gigabit (`b9d8095`) changed nothing on warm
days: a p99 of 19.1 ms without it and 20.5 and 19.6 with, and on commute 9.9 and 10.2. Their ranges are too short to
matter. But among 400 boxes, three in ten of the reads over 25 ms were small hops inside a site, in clusters, and boxes'
own hits were not slow. A long download read 4 MB ahead from its site-mates, which is 64 ms of that run's links. It now
reads half a megabyte ahead until a chunk comes from another site. On
[`downloads.py`](../lab/workloads/downloads.py) the p99 went from 15.3 to 10.0 ms on stream links, and from 13.1 to 9.4
on packet links. The downloads' finish went from 171 to 226 ms, and from 235 to 180. Those are single runs on a busy
machine, and that this is the cause at 400 boxes is an inference.

## The cold start was not won back

In the model, p99 in ms / bytes:

| | `rush --seed 15 --boxes 100` | `ebb 16` | `swing 17` |
| --- | --- | --- | --- |
| no prefetching without a hint | 28.5 / 0.97 | 32.5 / 1.10 | 33.0 / 0.97 |
| a budget of 0.12 | 23.9 / 1.09 | 27.6 / 1.12 | 24.6 / 1.11 |
| 0.2 | 22.1 / 1.18 | 25.3 / 1.20 | 22.7 / 1.22 |
| **0.25, as it was** | 21.2 / 1.24 | 24.6 / 1.25 | 22.1 / 1.27 |

The extra quarter of bytes buys a quarter to a third off the p99, so it stays. Drawing the line for a slow wait at 1.5% of
reads saved 3% of the bytes for the same p99, but took patchwork's misses from 2.0% to 3.1%. Stretching the line only
when it is high made both worse. On real processes rush had a p99 of 26.9 ms before these changes and after. Half of its
slowest reads are of objects that nobody has ever read, and a start of 256 KB is 21 ms on a 100 Mbit/s uplink. The
[shortcut past the lead](replaced/nearest-copy.md) would save about 2 ms, and needs every box to hear all the news. We did not
bring it back.

## Where it ended

On a fresh weekday at 64 boxes, `c7788ee` had a p99 of 21.9 ms to nginx's 72.0, on 1.04 times its bytes, with 1.21% of
reads leaving their site. `eae78ba` had 1.44%, and 46.2 ms in a run that the lab spoiled. In the two fair pairs the p99 was
0.92 and 0.73 of `eae78ba`'s. So the misses fell by a fifth at most, which moves the p99 only where that crosses the cliff.
Over half of the slowest reads are still seeks and tiles, and a quarter next ranges. Cold, rush was 0.56 of nginx's.
[The earlier benchmarks](replaced/earlier-benchmarks.md#the-first-harder-day) have every figure.

We had planned three runs of each, side by side on one machine of 32 cores, and lost the time for them to that. Four
networks of 32 boxes share it well. Two Tidewaters of 64 collapse in the first minute, when the caches are empty and the
morning's demand arrives, and need not recover. The lab's links fall behind with the boxes, and we did not find which
gives way first. **Give a network of 64 boxes on packet links a machine to itself.**
