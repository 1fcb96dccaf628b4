# Full disks, box hits and finishes

## The problem

[Trains and tiles](trains-and-tiles.md) shortened the p99, and left three things worse than at `eae78ba`, untraced. With
full disks and a large catalogue, the reads that left their site rose from 6.4% to 10.8%. Hits on the reader's own box
fell from 58% to 49%. And large reads finished later: a p99 of 1,006 ms for 760.

Model figures are from `tidewater-lab model`, on `weekday --seed 12`, `matchday --seed 13` and `patchwork --seed 14`,
each with `--duration 5m`, and on [the corner](buffers-and-timers.md#measuring-on-four-cores). Real ones are single runs
of `weekday --seed 22 --boxes 32 --duration 150s` on packet links, three or four side by side on a quiet machine. The
rivals were edits of a few lines, and were not committed. [The benchmarks](past-benchmarks.md#harder-days) use other seeds.

## Full disks: the traits that bought nothing did

The model shows the fault in a second, so it could be bisected. The cause was the removal of three of the forecast's
traits, each "worth under 1%".

| on the corner, in the model | left the site, % |
| --- | --- |
| `eae78ba` | 5.6 |
| four traits | 9.3 |
| and the old price of a byte | 9.5 |
| and the folder | 8.5 |
| and the count of other sites' reports | 7.1 |
| and the size | 7.0 |
| all three | 5.4 |
| **the count and the size,** with the changes below | 5.5 |

They had been judged on warm days of 600 objects, where every piece has a history of its own, and on cold starts, whose
disks never fill. The corner has both a long tail and full disks, as a real network does. Most of its pieces have been
read once or never, and only their size and the neighbours' reports tell them apart. **Judge a change to placement on the
corner too.** The folder stays out: it added little there, and on warm days it sent up to a quarter more first ranges out of the site.

On real processes, in three alternating runs on a busy machine:

| the corner | left the site, % | box hits, % |
| --- | --- | --- |
| `eae78ba` | 6.6, 6.6, 6.9 | 40 |
| `903b918`, before | 9.7, 10.2, 9.5 | 36 |
| **`67d0fef`** | 5.8, 5.8, 6.3 | 45 |

The p99 was 26 to 31 ms for all three, since the corner's only other copies are 12 ms away or more.

## Box hits: a hop was nearly free

A second copy in a site saved a wait far below the slow line, so it was worth a two-hundredth of a first copy, and any
rise in the rent turned it out. That the rent rose with tiles and the new price of a byte is an inference. But a request
wakes two boxes, so it now has a price of its own.

| a request costs | box hits, % | left the site, % | bytes |
| --- | --- | --- | --- |
| nothing | 64 | 1.19 | 1.149 |
| 0.004 of a slow read | 72 | 1.18 | 1.154 |
| **0.008** | 77 | 1.20 | 1.158 |
| 0.02, without the fading below | 82 | 1.26 | 1.189 |

That is weekday, and the other days agree. The room came from a count of what the disks held: **a sixth was next ranges
for viewers who had left.** A hint kept its chance until it lapsed. The chance now falls by Bayes's rule while the reader
is overdue, which saved up to 2% of the bytes and 3 to 7% of the misses. Fading twice as fast began to miss next ranges.

On the benchmarks' nine days, box hits are 66 to 79%, where `eae78ba` has 54 to 70%. CPU fell far less than hops did:
by 6% on average, against `eae78ba`.

## Finishes: partly mended

| | p99 wait | finish p99 | of reads from 1 to 2 MiB: p50, p90 | median finish behind 100 Mbit/s | MB |
| --- | --- | --- | --- | --- | --- |
| `eae78ba`† | 20.8 | 267 | 107, 306 | 90 | 2,602 |
| with the changes above† | 15.8 | 332 | 128, 331 | 110 | 2,750 |
| a short read is asked for whole, and starts share lanes | 15.8 | 329 | 107, 274 | 108 | 2,739 |
| the same, with no trains or tiles† | 17.9 | 323 | 100, 263 | 93 | 2,616 |
| with them, and the next range waits its turn | 15.7 | 278 | 101, 268 | 82 | 2,761 |
| **and a byte is dearer on a thin link** | 16.0 | 263 | 99, 261 | 78 | 2,717 |

† The lab's links were about 3 ms late in these.

- **The smaller read-ahead** cost a range of 2 MiB a second request. A read that short is again asked for at once.
- **The next range's start went ahead of the range being read,** at `eae78ba` too. It is not needed for a quarter of a
  second, and often never. It now takes its turn.
- **Trains and tiles move 5% more bytes,** which a nearly full link feels. That cost remains.
- **The price by link** is weakly supported. In the model it takes 1 to 3% off thin sites' bytes for the same misses, and
  the last row is one run. On the benchmarks' `weekday --seed 401`, where one uplink is full for every system, it did
  not help: 3,624 ms with it and 3,444 without. That day was played without it first, and prompted us to keep it.
  A least price for *wasted* bytes on thin links did next to nothing in the model.

Over the benchmarks' nine days the finish is still 1.10 times `eae78ba`'s, and 1.39 on two, one of them with a full uplink.
A box knows only its own use of the uplink, so it can't see that its guesses queue behind its site-mates' reads. That is
our guess at the rest, and it was not tested.

## What is neither distance nor wire: BBR's pacing

We logged each far start, and each lane's state as it was written. A lane was paced at 290 Mbit/s at the median, and one
in ten at under 50, on links mostly faster than that. The first lane was given a whole round trip's worth before any
other got a byte. On `weekday --seed 12 --boxes 32 --duration 150s`:

| a start of over 140 KB, in ms | beyond its round trip and wire: p50, p90 | from a far site: whole wait, p50, p90 | p99.9 of all reads |
| --- | --- | --- | --- |
| one lane first | 5.4, 18.4 | 51, 76 | 66.6 |
| Reno on every lane | 4.6, 19.3 | 50, 73 | 64.1 |
| **shared among the lanes by their rates** | 2.0, 10.5 | 47, 64 | 59.4 |

This [once lost under loss](lanes.md#wrong-guesses), so it is done only on a path that has none. On the hard links with
BBR, eight seeds each, the finishes' and waits' p99s moved both ways; the lab's links were late in those runs.
**It hardly moves the p99,** which was 18.9 and 18.4 ms. With 1.2% of reads leaving, the p99 is one of the *fastest* misses.

## Why the p99 goes no lower

- **The disks, and not the forecast, set the misses.** We played each day twice, and gave the second play every piece's
  true count of seeks and tile reads in the whole network. The misses stayed within 0.02 points. So did valuing a piece by the
  chunks that it holds.
- **A fast miss takes 16 ms:** 8.5 of round trip, 1.7 on the wire, 1.5 of queue, and 3.2 to and from the site's lead.
  Having the source answer the reader's box directly would save under 2 of those. It needs a box to take bytes that it didn't
  ask for, and was not built.
- **One large miss in ten first asks a neighbour that no longer has the piece,** which costs 12 ms. These are slower than
  the p99 either way, and were left.
- **Cold, the model has 26.8 ms where real processes have 33.2** (`rush --seed 15 --boxes 64`, shortened), with the same
  share of misses. A far start there is within 1 ms of its round trip and wire, so there is little to tune. Drawing the
  slow line at 1 or 1.5% saved 3% of the bytes, and no time, as before.

## A wrong guess about the lab

Our first runs had late links, and some collapsed. We blamed the machine. `GOMAXPROCS=1` before `tidewater-lab run` limits the lab itself,
whose links then run seconds late. The lab already gives each box one thread when they are many.
