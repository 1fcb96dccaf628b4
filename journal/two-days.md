# A scale model of two days, and what to measure it against

**The problem.** Every workload was of a network's first two minutes, with disks that held much of the catalogue. The
network that counts has run for weeks, on disks that hold 2%. A real day can't be played, so something has to give.

## What gives

One machine plays about 4,000 reads a second, so ten minutes hold some 1.4 million. The choices below are worked out,
and not each measured.

| way to shrink | why, or why not |
| --- | --- |
| Keep 200,000 objects and shrink their sizes | A few reads for each object: both days would be cold starts. And a small object never fills a link. |
| Keep the sizes and the reads for each object, and shrink the catalogue | **Chosen.** 1,200 objects give a box about 12 reads a day of each, against 17. A disk is then 62 MB, hardly more than the largest object, which is why it goes no further. |
| Compress everything by 252, players and trains too | A film's ranges would come 16 ms apart, which is less than a round trip, so nothing could ever be fetched ahead. They keep nearer to life's pace. |

In 4,000 boxes the floor is 4% of the disks; in 52 boxes with 2% each it wouldn't fit at all. So a fifth of the boxes
are far away, with large disks and no readers. How large decides how much of a reading box's disk the floor takes. The
three scenarios use 100, 60 and 27 times, which gives 14%, 22% and 50%, so that no rule can be fitted to one.
[The workloads' page](../lab/workloads/README.md#what-a-scale-model-keeps) lists every ratio, kept or not.

Where there was a choice, it went against Tidewater. The caches' origin is at the nearest far site. Ranges line up with
nobody's chunks. Viewers leave and seek, and a fifth of the catalogue is hardly read, so fetching ahead can be wasted.
Three trains in ten don't carry what they carried yesterday. In `matchday` yesterday says nothing of the stadium.
One thing goes the other way and can't be helped: a catalogue this small has no tail of objects read once.

Seeds 1 to 5 of the three scenarios (`tidewater-lab generate NAME --seed N`) gave 13 to 28 sites, mean reads of 54 to
63 KB, and peaks of 3,900 to 4,200 reads and 213 to 277 MB a second.

## A first look

    tidewater-lab generate weekday --duration 100s --out short
    tidewater-lab run short --system nginx --origin-mbit 10000 --out runs/nginx
    tidewater-lab run short --binary TIDEWATER_AT_5201550 --out runs/tidewater

Single runs on stream links, on a busy machine, with only 400 objects. After the warmup:

| | p99 ms | finish p99 | MB between sites | next range | dropped earlier | first in the site | seek | other |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nginx | 56.0 | 537 | 2,360 | 38% | 27% | 21% | 5% | 9% |
| Tidewater at 5201550 | 52.9 | 1,771 | 3,284 | 67% | 24% | 5% | 4% | 0% |

The planner has 4.0 ms on 2,335 MB, and the links alone 18.6 ms.

## Causes

They come from the record, so that a cache network is explained as well as Tidewater is. Two guesses were wrong, and the
run above showed both. Taking `Tidewater-Source` at its word put 157 of the 1,159 slowest reads down to a queue. But the
header speaks only of the first bytes, and in all of those they had come quickly: it was the rest that was far away. And
48 were put down to a fault because a second box was asked, long after their wait was over.

## The planner

A planner that knows the future and may fetch at any moment turns each miss into a fetch just in time, for the same
bytes. Its p99 is nothing on any workload, so it says nothing (reasoned, not built). This one may fill the disks only as
a phase begins, as a network does that fills from a forecast, but its forecast is perfect. It knows which of the rare
ranges will be read, which no real system can. It can't fetch the next range in time, which a real one can. So it is a
yardstick, and not a proof. `tidewater-lab bounds` takes about 5 s for two days:

| seeds | links alone, ms | planner, ms | its reads that leave the site | GB between sites |
| --- | --- | --- | --- | --- |
| `weekday` 1 to 5, bytes nearly free | 7.6 to 11.1 | 4.0 | 0.05 to 0.12% | 12.7 to 17.3 |
| the same, bytes dearest | | 4.0 to 9.1 | 0.65 to 1.05% | 9.6 to 13.2 |
| `patchwork` 1 to 5, bytes nearly free | 11.0 to 18.2 | 4.0 to 25.5 | 0.86 to 4.28% | 17.2 to 26.1 |

4.0 ms is 256 KB from a site-mate: under 1% leave the site, and the p99 falls inside it.
