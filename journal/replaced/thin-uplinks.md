# Thin uplinks: where the last milliseconds go

*The fetching that this tuned has since been [rebuilt](../fetch-machine.md), and the toll is gone.*

## The problem
At 120 boxes the p99 wait was 29 to 33 ms, and the [model](ahead-of-demand.md) said 24. To find the difference, we made
a throwaway build that logs every request between sites, and joined that log to the lab's history. For each slow read it
gives the least time that the read's own sources and links allowed, and what else was on those links meanwhile.

    tidewater-lab generate rush --seed 21 --warmup 35s --duration 45s --out rush

With no queues and no software, the p99 would have been 23.5 ms; it was 28.9. The reads near it lost, on average:

| to | ms |
| --- | --- |
| other bytes coming in on the reader's uplink: starts, bulk, pulls | 0.9, 1.2, 0.4 |
| bytes leaving the source, which the answer queues behind | 0.6 |
| bytes *leaving* the reader's site, or *entering* the source's, which the request queues behind | 0.7, 1.2 |
| the boxes, the lab, and a busy machine | 2.2 |

We had only ever thought about the first row. **A box paces what it takes, but a thin site is hurt as much by what
others take from it.** The 23.5 ms is physics: 256 KB takes 10 ms at 200 Mbit/s and 20 at 100, and two reads in three
hundred were such starts from another site.

## What was tried
The machine was shared, so each pair ran at the same time on the same cores. Each is one run. Cells are p99 wait /
finish p99, in ms.

    tidewater-lab generate rush --seed 31 --shape metro --boxes 44 --warmup 25s --duration 45s --out metro
    tidewater-lab generate match --seed 32 --boxes 48 --warmup 25s --duration 45s --out match

| change | metro: without | with | match: without | with | |
| --- | --- | --- | --- | --- | --- |
| **A toll** (`6df2305`). Sites say how thin they are, and bulk goes round them. | 34.5 / 162 | 34.1 / 150 | 34.9 / 375 | 31.7 / 355 | kept |
| **Short reads first** (`8c9e73f`). What lies over 2 MiB into a read holds one place in the queue. | | | 32.1 / 493 | 31.7 / 425 | kept |
| **A fair share for site-mates** (`fc71538`) | | | 32.0 / 319 | 32.2 / 294 | kept |
| **An outlet** (`94ee602`). The source holds bulk answers until its uplink has room. | 33.9 / 153 | 34.2 / 148 | 32.3 / 329 | 31.8 / 346 | removed |

nginx had 46.9 / 510 on that match. The finish p99 there is the thirtieth slowest of 3,000 reads, and one build gave
both 319 and 425, so only the causes below are solid. The outlet looked like the right answer, since it makes the box
and not the link hold the queue. But after the toll there was little left for it to do, even in a
[flash crowd](../flash-crowd.md): 64 to 76 ms for other reads with it, 70 and 76 without. In overlapping runs on a busy
machine it was 66 to 119 with, and 64 and 95 without.

At 120 boxes (`generate rush --seed 26 --shape metro --warmup 35s --duration 45s`) the toll looked worse, 52.1 / 434
against 45.9 / 379. Those ran one after the other on a busy machine, and the lab was a bottleneck in both. They were not
repeated on a quiet one.

**Why small reads finished late.** The last change to [pacing](../pacing.md) had cost the match its finish p99, and we had
not found out why. The log showed two causes. A 1 MB read queued behind the 4 MiB that a 50 MB read had asked for ahead.
And boxes that share a pace never judge it quite alike, so the slower one, paying for everything that the faster took,
once waited 370 ms for its next chunk. Now it lets two go first, and no more.

## Smaller things that the log showed
- **A start's chunks were spaced twice,** once for the uplink and once for the source, and an idle Go process wakes a
  millisecond late. The second spacing also hid the first chunks from the choice of source for the later ones, so a
  start was never spread over two thin sources (`05dbb0c`).
- **A cold site fetched 3% of the whole run's bytes twice.** In the first ten seconds all its boxes miss the same
  things, and all took the [shortcut](nearest-copy.md). A box now takes it only once its news has proved right
  (`6778c5d`). Repeats fell from 262 MB to 19 and 63 in two runs. Its first hundred or so misses pay 2 ms for that, and
  the test of the shortcut now warms the box first.
- **A 50 MB publish took 7 to 10 s** in the match. We guessed at a holder on 100 Mbit/s, and made floors avoid uplinks
  known to be thin (`2daa06c`). It still takes as long: on 213 MB disks the price of room probably outweighs it. It
  stays for networks with room to spare, where its gain is **not measured**.
- **Every box stalled at once,** for half a second, once in a run, which made up to a fifth of one run's slowest
  hundredth. It always came a minute after the start, so we read every timer in the tree, in vain. A profile showed the
  catalogue being flushed at 8 MiB: the same entry on every box. Each box now draws its own limit.

## Not done
Bulk moves in 64 KiB chunks, which is 5 ms at 100 Mbit/s, and a start may meet one at each of four queues. Smaller
chunks would help, and cost processor time, which is already our weakest figure.
