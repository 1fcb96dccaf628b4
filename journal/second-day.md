# Placement for the second day

## The problem

On a scale model of two days, `5201550` had lost its lead: a p99 of 54.6 ms against nginx's 60.8, on 1.6 times the
bytes, with a fifth of the reads leaving their site. Its rules had been made for a network's first minutes. A copy went
after an idle hour even from an empty disk. Worth faded by the clock, so every morning was cold. Two thirds of the
slowest reads were the next range of something that was being played, and nothing fetched those. What did fetch ahead
was held by nine limits.

The arithmetic of a p99 says what to aim for. If under 1% of reads leave their site, the p99 is a hop inside it. A
little above 1%, it is a neighbour's round trip. So the starts of reads matter, and nearly nothing else does, except
that the bytes must be paid for.

## How it was measured

`tidewater-lab model` plays a workload against the production rules in about 20 s, with no queues. Unless they say
otherwise, figures here are its: **p99 in ms / the worst site's / bytes between sites / per cent of reads that left
their site**, after the warmup. Bytes are a multiple of an ideal cache's, which has no floor and shares a site's disks
perfectly. Its p99 is 45 to 60 ms.

    tidewater-lab generate weekday --seed 11 --out weekday      # and patchwork; rush with --seed 1501 --boxes 100
    lab/workloads/days.py days                                  # a second generator, with other assumptions
    tidewater-lab model weekday [--no-next-range ...]

The constants were chosen on seed 11 and `days.py`. [Real runs](past-benchmarks.md) use other seeds.

## What to keep: one forecast

We wanted one estimate, of how often each piece will be read here, to serve for eviction, admission and prefetching
alike. Counting is not enough. A live segment has had fifty reads and will get no more; a quiet map gets ten a day for
ever. Each such case could have had a rule. Instead the count is corrected by a small regression that the box learns as
it runs. It is the idea of LHD, with more traits.

The rivals are in `ee10826` (`model --rival NAME`). They all have our hints and our gossip; only the ranking of copies
differs.

| | weekday | patchwork | days.py |
| --- | --- | --- | --- |
| **the forecast** | 4.0 / 9.1 / 1.07 / 0.48 | 4.0 / 27.5 / 1.06 / 1.00 | 4.0 / 14.1 / 1.27 / 0.67 |
| the forecast with no learned corrections | 4.0 / 9.1 / 1.20 / 0.41 | 6.0 / 27.5 / 1.12 / 1.03 | 4.0 / 13.2 / 1.35 / 0.52 |
| LHD: the forecast's reads for each byte, whatever they cost | 4.0 / 9.1 / 1.15 / 0.81 | 16.1 / 29.5 / 1.14 / 2.25 | 21.4 / 28.0 / 1.57 / 1.89 |
| the old rule: cost saved so far, fading | 26.5 / 36.5 / 1.00 / 2.81 | 32.0 / 54.5 / 1.02 / 4.21 | 28.0 / 31.4 / 1.15 / 4.58 |
| the forecast, prefetching only on hints | 4.0 / 9.1 / 1.07 / 0.54 | 6.8 / 27.5 / 1.05 / 1.12 | 4.0 / 14.1 / 1.26 / 0.75 |
| GDSF with our costs, only on hints | 4.0 / 9.1 / 1.08 / 0.69 | 14.0 / 29.5 / 1.09 / 2.49 | 10.9 / 16.9 / 1.31 / 1.29 |
| LRU, only on hints | 14.4 / 22.6 / 1.24 / 5.61 | 17.0 / 28.5 / 1.25 / 20.62 | 20.2 / 23.7 / 1.76 / 14.50 |
| TinyLFU over size, only on hints | 47.1 / 57.0 / 1.53 / 3.20 | 36.2 / 60.5 / 1.46 / 5.06 | 58.1 / 66.2 / 1.96 / 5.75 |

- **GDSF, given our costs, is a good rival.** It ties on the weekday, and loses where disks are tight. It has no notion
  of a rent, so with unhinted prefetching it churns: 1.5 to 2.0 times the bytes, as do LRU and TinyLFU. Hence their rows
  are without.
- Learning buys bytes (6 to 12%), not latency. We had expected the reverse.
- TinyLFU and the old rule probably fail alike: by its count, a piece that was just prefetched is worthless, and goes
  before its reader comes. We did not confirm that. It could be patched in either, so those rows don't show that they
  are bad caches.
- Of the seven traits, only "how many reads it has gone without" mattered by itself (2.5% of the bytes). Each other
  could be dropped for under 1%. We kept them for demand that these generators lack, such as trains that run at life's
  speed.

## What a wait costs: wherever the p99 is

The old cost grew as the fourth power of the wait. We tried powers, and steps at fixed waits, on an earlier form of the
rules:

| cost of a wait | days.py: p99, left the site | rush, cold: p99 |
| --- | --- | --- |
| its square | 9.0, 1.06% | 24.2 |
| its fourth power, with one price | 11.5, 1.60% | 20.2 |
| a step at 6 ms | 4.0, 0.70% | 24.2 |
| a step at 22 ms, with one price | 11.2, 1.69% | 19.7 |
| **a step at the neighbourhood's own p99** | 4.0, 0.75% | 21.2 |

The best step was always near the p99 that resulted, which is obvious afterwards. So boxes now add up a small histogram
of their waits, and put the step there. A steep cost in a warm network gives up the near misses that would have taken it
under 1%.

## Each part, switched off

| switched off | weekday | patchwork | days.py | rush, cold |
| --- | --- | --- | --- | --- |
| nothing | 4.0 / 9.1 / 1.07 / 0.48 | 4.0 / 27.5 / 1.06 / 1.00 | 4.0 / 14.1 / 1.27 / 0.67 | 20.3 / 42.8 / 1.22 / 6.69 |
| the next range (`--no-next-range`) | 24.1 / 34.5 / 1.04 / 2.51 | 28.5 / 54.5 / 1.01 / 3.71 | 24.0 / 28.3 / 1.20 / 3.59 |  |
| prefetching with no hint (`--no-fill`) | 4.0 / 9.1 / 1.07 / 0.54 | 6.8 / 27.5 / 1.05 / 1.12 | 4.0 / 14.1 / 1.26 / 0.75 | 28.5 / 46.5 / 0.95 / 15.02 |
| neighbours' copies (`--no-neighbours`) | 4.0 / 20.2 / 1.07 / 0.45 | 6.9 / 47.5 / 1.06 / 1.22 | 4.0 / 29.8 / 1.27 / 0.64 | 23.2 / 53.5 / 1.24 / 6.03 |
| neighbours' reads (`--no-news`) | 4.0 / 9.1 / 1.08 / 0.48 | 6.5 / 27.5 / 1.06 / 1.09 | 4.0 / 14.1 / 1.28 / 0.65 | 22.0 / 46.5 / 1.21 / 11.43 |
| one price (`--no-pool`) | 4.0 / 9.1 / 1.07 / 0.49 | 8.0 / 26.5 / 1.06 / 1.37 | 4.0 / 14.1 / 1.27 / 0.70 | 21.7 / 43.2 / 1.22 / 5.06 |
| new versions (`--no-succession`) | 4.0 / 9.1 / 1.09 / 0.50 | 7.0 / 27.5 / 1.08 / 1.12 | 4.0 / 14.1 / 1.28 / 0.69 |  |
| new names (`--no-siblings`) | 4.0 / 9.1 / 1.06 / 0.55 | 8.0 / 27.5 / 1.05 / 1.15 | 4.0 / 14.1 / 1.26 / 0.70 |  |
| second copies in a site (`--no-spares`) | 4.0 / 9.1 / 1.06 / 0.48 | 5.1 / 27.5 / 1.06 / 1.01 | 4.0 / 14.1 / 1.26 / 0.68 |  |

The next range is the main thing, and nothing else comes close. Neighbours' copies are for the worst site. Unhinted
prefetching is for a cold network, and nearly idle in a warm one. Second copies in a site do nothing for the p99: they
are there to halve the hops.

## Wrong guesses

- **The rent was the poorest copy's worth.** At any moment the poorest is a dead segment, so the rent looked like zero,
  and the box prefetched things only to evict them: 1.27 times the bytes, for no gain. The rent is now the most that has
  lately been too little, and a prefetch must be worth four times that: 1.10.
- **A heap of worths went stale.** Pieces that had just been played kept their high worth until their next review, and
  pushed out starts. Appraising 16 at random with each eviction took the patchwork from 2.3% to 1.4%.
- **A budget for each box** was simpler, and we hoped that with a larger budget it would do. One price is still 7 to 15%
  better in a cold network.
- **A floor copy that moved in was counted as a miss** at every read, which raised the step. Only real processes showed
  it: the model has no migration.
- Letting sites without readers go unsubscribed saved a quarter of the gossip, and left a waking stadium knowing
  nothing.

## What real processes changed

The tables above are of `2b50bc9`. Four things were changed after it, because of runs on real processes.

**The line for a slow wait kept itself high.** It was drawn where 0.8% of reads passed it. Misses just below it then
cost nothing, so nothing removed them, and the line stayed. On a short weekday, drawing it at 4% took the p99 from 14.8
to 7.4 ms, and the reads that left their site from 1.21% to 0.66%, for 1.5% more bytes (one run each). It is now at 3%.
In a cold network 1.5% would be a little better: about the same p99 for 3% fewer bytes, in the model.

**The floor crowded the readers' disks.** On `patchwork --seed 13 --boxes 32` an even share is 59% of every disk. The
p99 was 53.8 ms against nginx's 91.1 (in a run that the lab called spoiled), on 1.14 times its bytes, and a tenth of the
reads left their site. We had known that an even share cost bytes, and kept it because it is only 4% in a network of
4,000. That was wrong: a byte is worth more on a small disk at any size.
[Every disk now sets room aside](even-floor.md#room-set-aside).

| in the model | patchwork, seed 13, 32 boxes | weekday, 32 boxes | days.py |
| --- | --- | --- | --- |
| an even share | 20.2 / 61.5 / 1.14 / 4.82 | 4.0 / 4.0 / 1.12 / 0.61 | 4.0 / 14.1 / 1.26 / 0.67 |
| in proportion to the disk to the power 1.25 | 9.5 / 61.5 / 1.04 / 1.17 | 4.0 / 4.0 / 1.07 / 0.55 | 4.0 / 13.2 / 1.14 / 0.50 |
| to its square | 4.0 / 61.5 / 1.03 / 0.95 | 4.0 / 4.0 / 1.06 / 0.61 | 4.0 / 11.2 / 1.09 / 0.43 |
| **room set aside** | 6.8 / 61.5 / 1.03 / 1.03 | 4.0 / 4.0 / 1.06 / 0.56 | 4.0 / 11.2 / 1.09 / 0.43 |

The two powers were edits to the model. They have no bound: one large disk among small ones would fill.

**Once under 1% leave the site, the p99 is a hop inside it.** A start of 256 KB takes 6 ms from a site-mate, and most
such starts were next ranges, waiting at their lead. So the reader's own box now prefetches the next range, by the way
of any miss. That also removed a message (the hint to the lead) and a learned figure (the share of seeks). One run each
of `weekday --seed 11 --boxes 32 --duration 4m` on packet links:

| the next range's start is brought to | p99 | worst site | finish p99 | MB between sites | later ranges begun at a site-mate |
| --- | --- | --- | --- | --- | --- |
| its lead (`e77f3a6`) | 7.30 | 28.7 | 256 | 4,219 | 2,525 |
| **the reader's box** | 6.78 | 21.8 | 270 | 4,238 | 62 |

What is left above 5 ms is the first range of a large object, from a site-mate (1.1% of reads), and the 0.6% that leave.

**The budget was too large.** With waste of 0.35, five cold workloads on 100 boxes moved 1.30 to 1.38 times nginx's
bytes after the warmup. It is now a quarter.

## A cold network is on a plateau

In a network's first minutes, half the slowest reads are of an object that nobody has ever read. Only a guess helps, and
each per cent off the p99 costs more than a per cent of bytes. In the model, on `rush --seed 1701 --boxes 100`, with the
slow line at 1.5% (3% in the last):

| waste allowed | 0.05 | 0.15 | 0.27 | 0.35 |
| --- | --- | --- | --- | --- |
| p99 in ms / bytes | 27.5 / 0.97 | 24.2 / 1.07 | 22.4 / 1.17 | 21.6 / 1.27 |

Two designs were built to get off it (`2bb3a19`, `model --for-neighbours` and `--covering-floor`). Neither did.

| p99 in ms / bytes | rush 1701 | swing 1703 | match 1502 | ebb 1504 |
| --- | --- | --- | --- | --- |
| **as it is** | 22.9 / 1.19 | 22.1 / 1.23 | 24.1 / 1.22 | 28.5 / 1.18 |
| a prefetch counts what it saves the neighbours, so that one site covers its cluster | 22.4 / 1.19 | 22.0 / 1.22 | 23.5 / 1.22 | 28.2 / 1.18 |
| floors go to the copyset, of eight, that is nearest to all sites | 22.3 / 1.19 | 22.1 / 1.23 | 23.7 / 1.21 | 27.8 / 1.15 |

So a cold p99 is at best what `5201550` had, for more bytes. The prefetching only pays back what the simpler read path
gave up: [the shortcut past the lead](fetch-machine.md#what-went), and floors that leant toward readers.

## Tried and left

- **Stripes of 1 MiB** saved under 1% of the bytes, for more requests.
- **The timetable.** Nothing looks at the time of day. Counts go back most of a day, and whatever was outbid comes back
  when it is again worth the rent. What the timetable could add is bounded by "dropped earlier", about a third of the
  slowest reads.

## The floor does follow demand

On `dev --empty --sites 6`, at default settings, one box read a 300 kB object twice a second. A floor copy reached its
site after 12.7 minutes. It stayed while another site read it for five minutes instead (one run).

## The details, as built in 0.4.0

A piece's expected rate of reads begins as its count over its lifetime, and is corrected by what became of pieces like it, and of names beside it.
What is learned outlasts a restart, and is averaged with neighbours'.

A new version inherits the old one's counts, and a new name its siblings'. A reader of one range is expected to want the next.
A box also learns how the numbers in names change from one read to the next, as with tiles and segments, and prefetches those that are a usual step away.
They may be decimal or lower-case hexadecimal, or a quadkey or geohash.
