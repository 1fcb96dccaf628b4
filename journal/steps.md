# Steps between names, rides, the first fill and the site's bulk

## The problem

Nothing foresaw a tile with a name of its own, or a viewer who came out of a tunnel. A cold network prefetched as meanly as a
full one. Only a next range's start was fetched, so the median large read finished in 42 ms to nginx's 12. Each box paced its
bulk as if it had the uplink alone. And every box walked the whole catalogue after each start.

## How it was measured

Most figures are from `tidewater-lab model`, which now has an inbound queue: **p99 in ms / bytes over an ideal cache's,
warmup included / per cent of reads that left their site**. The constants were chosen on these same workloads, and the tables
are from different stages of the work, so compare only within one.

    tidewater-lab generate transit --seed 2 --boxes 24 --duration 2m
    tidewater-lab generate rush --seed 1 --boxes 50
    tidewater-lab generate weekday --seed 5 --boxes 40 --duration 200s
    lab/workloads/rides.py 1 rides 120

## Steps

| `transit` | |
| --- | --- |
| no steps, and no first fill | 27.1 / 1.18 / 8.9 |
| 48 steps, with the old budget of 25% | 24.1 / 1.57 / 5.2 |
| a budget of 15% | 24.6 / 1.45 / 6.3 |
| **and 12 steps** | 24.2 / 1.44 / 5.7 |

We expected more steps to be better. They seem mostly to be chance meetings of readers. The p99 gains less than the misses do,
probably because its reads are jumps to a new place, which no step foretells. Ignoring steps within one burst was worse
(6.3% against 5.8%, on seed 1).

## The first fill, and listing

| `rush` | |
| --- | --- |
| charged | 19.1 / 1.12 / 4.6 |
| free until the disk is full | 4.0 / 1.80 / 0.9 |
| the same, listing no folders | 21.2 / 1.64 / 2.3 |
| free up to a quarter of the disk | 11.3 / 1.53 / 1.3 |
| **and paced by reads, with a budget of 15%** | 14.7 / 1.47 / 2.0 |

The quarter keeps the bytes under 1.6. Pacing came after real runs, in which every box filled from its first second.

## Rides

Trails took moved riders' misses on `rides` from 0.49% of reads to 0.17%, for 3% more bytes. On a second day they first cost 15%
more scored bytes and gained nearly nothing: popular ranges match by chance. With the lead learning each strength's worth from
the pieces that it lacked, they cost 3%, and take those misses from 0.17% to 0.15%.

A site used to guess that a neighbour held the next range of its viewers. Asking the floor as well was modelled, and was no
better than not guessing, so the guess was removed. Gossip brings the truth in under two seconds.

| `weekday` | p99.9, ms | bytes |
| --- | --- | --- |
| guess | 71.5 | 1.330 |
| guess, and ask the floor too | 66.5 | 1.335 |
| **no guess** | 64.0 | 1.331 |

## Whole ranges

Fetching all of a next range whose chance is 0.6 or more took `weekday`'s median finish from 45 ms to 4, for 6% more bytes and
0.5 ms of p99. With no least chance it cost 5% more bytes again. It is the first thing that a high price stops: the median is
still 17 ms on `transit`, and 43 on `weekday-swing`.

## The site's bulk

Real processes on packet links, one run each, on four busy cores, all flagged by the lab: three stations of `weekday`, cold.
Waits are p50 and p90 of reads that left their site, in ms.

| | small | large | finish p50, p99 |
| --- | --- | --- | --- |
| each box by itself | 23.1, 55.1 | 52.7, 71.0 | 12.0, 187 |
| **bookings, with half the link for prefetches** | 20.5, 49.3 | 49.8, 63.2 | 19.4, 208 |
| a quarter | 21.7, 47.2 | 52.9, 66.5 | 21.0, 251 |
| before all this work, on a quieter machine | 20.3, 43.9 | 49.6, 61.5 | 44.1, 142 |

nginx's finishes were 17.3 and 482. So the evidence for bookings is thin: they seem to pay for the bulk that whole ranges add,
and no more. A gateway that grants the link would cost each request a round trip in the site, and was not built.

## Real runs on a fresh seed

One run each, on stream links, with seed 8102 and 80 s from cold. `transit` has the flags given below.

| | p99, ms | worst site | finish p50, p99 | MB between sites | left the site |
| --- | --- | --- | --- | --- | --- |
| `transit` | 20.3 | 54 | 6.1, 177 | 1,118, of which keepers' at most 16 | 2.1% |
| nginx | 47.0 | 94 | 6.9, 188 | 756 | 11.5% |
| `rides.py` | 16.5 | 24 | 8.7, 147 | 2,493 | 1.0% |

**On `rush` and `weekday`, real runs show fewer misses and no better p99,** against the model. These had 24 boxes on three cores, and the lab
flagged all of Tidewater's (links 3 ms late). In 80 s the first fill is probably still under way, and in the way of starts.

| p99 / MB / left the site | now | `d1eb6364` | nginx |
| --- | --- | --- | --- |
| `rush --warmup 35s --duration 45s` | 30.8 / 1,771 / 2.9% | 28.9 / 1,248 / 4.0% | 55.6 / 1,257 / 14.9% |
| `weekday --duration 80s --rate 900` | 39.9 / 2,429 / 1.9% | 37.8 / 2,364 / 2.3% | 56.4 / 2,007 / 10.4% |
| its finish p50, p99 | 47.0, 224 | 48.8, 198 | 47.7, 291 |

`transit` with `--riders h2` had a p99 of 790 ms to nginx's 51, from two bursts in which the lab's player was late too (178 ms at p99).

## What real runs have not shown

Three alternating runs on fresh seeds were tried, twelve networks at a time on 32 cores. That overloaded the machine, and
no figure for the new rules survived.

Before the fill was paced, a cold flash crowd of 16 boxes took 1,036 MB against 1,007, and reached every site in 4.7 s against
4.8. With every box restarted in turn no read failed, but the worst site's p99 was 146 ms against 68, in a run that the lab flagged.

## A collapse on packet links

A cold `transit --seed 8102 --boxes 20 --objects 4000 --warmup 35s --duration 45s` on four cores collapsed from its first
second, as [a larger run had](live-workloads.md#a-run-that-collapsed). We blamed the first fill, wrongly. The lab's carrier of
packets gets only a fair share of the cores among the boxes' threads. Once it is late, boxes open lanes and poll their windows
and overdue requests, which keeps it late. Elections follow seconds afterwards. The first 3 s of reads, on three cores, two runs each:

| | p99 | links late at p99, ms |
| --- | --- | --- |
| `d1eb6364` | 4.3 and 11 s | 262 and 680 |
| now | 19 and 16 s | 572 and 680 |
| now, with the boxes under `nice -n 19` | 0.27 and 0.18 s | 4 and 2 |

So niced, the whole workload failed no read. The lab doesn't do that by itself, since any other work on the machine would then starve the boxes.
