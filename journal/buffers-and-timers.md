# Reused buffers, and timers that stay quiet

## The problem

Among 400 boxes, one took 12.5% of a core at 100 reads a second. It allocated 8.4 MB a second and collected every 3 s,
and over a third of the small reads that stalled inside their site had met a collection. The aims were 0.6 of that CPU,
1.6 times nginx's on a warm day, and no box over 150 MB. **The two aims for CPU were missed.**

## Measuring on four cores

The profile comes from a corner of the large workload: two sites, which keep their own reads. Of those, 40% hit their
box, 54% a site-mate, and 6% leave the site. Every box had one thread, as it does in a large run.

    tidewater-lab generate target --boxes 400 --rate 40000 --objects 30000 --one-hit 0.13 --publishes 50 \
        --ramp 20s --warmup 35s --duration 30s --shrink 2 --seed 7 --out whole
    lab/workloads/corner.py whole corner 60 station1 station7
    GOMAXPROCS=1 tidewater-lab run corner --links packets --out runs/corner    # limits the lab too: trust only the CPU

The machine was shared, and one build took 21.3 s of CPU in one run and 18.5 in the next. So a run after a run shows
nothing below a sixth. Two builds that run *at the same time* on the same cores share the noise: a build beside itself
took 15.7 and 16.1 s. The pairs below were made so, on eae78ba's
`generate weekday --boxes 16 --rate 600 --objects 500 --duration 50s --seed 5`.

At eae78ba the profile is flat. System calls are 44%, and the largest single item, the write to the client, is 8 to 10%.
Allocating is 7 to 10%, TLS about a tenth, demand files 5 to 12%, and the catalogue 5% where names are read for the
first time. A hit takes 20 µs flat out and a read here about 600, because the box wakes to cold caches.

## What was built

**Counted buffers** (`b44326b`). A chunk may be wanted at once by clients, a site-mate, the disk and the cache in memory,
so its buffer counts references. A path that forgets to release one only leaves it to the collector, so rare paths and
errors don't release at all. A reference that outlives its buffer panics at its next count. The fake network reuses
buffers too, so the simulation would see wrong bytes. Two rivals were not built. A slab outside the heap, found by
address, needs no new types, but loses a slot for good at each forgotten release. One owner and a copy at each hand-over
needs no counts, but copies a relayed chunk twice more.

**Deadlines that are met wake nobody** (`14fc283`). Go leaves a stopped timer in its heap, and still wakes the process,
and its monitor thread, at the old time. A miss set up to three: for its hedge, for its client's leaving, and for
interim answers. The last two now share one timer for each length of wait, and the first is replaced instead of stopped.

**A first read decodes its record once,** for both of the catalogue's caches (`56ef4fc`). Not measured alone.

**Less memory** (`14ed441`, `2e81618`). Among 400 boxes the peaks were up to 173 MB. Heap profiles point to the
catalogue's flushes, during which bbolt holds every dirty page. The cache in memory went from 16 MB to 8, the heap's aim
from 80 to 72, and a large heap now grows by a fifth of what is live, where that used to include the ballast.

| pair | CPU, s | |
| --- | --- | --- |
| before buffers and timers / after | 16.4 / 16.7, 15.8 / 15.5, 16.4 / 16.0 | Kept, for the collections. The first pair's p99 was 34 / 74 ms, and the others' within 1. |
| 16 MB of chunks in memory / 8 | 16.2 / 16.1 | 8 |
| making and removing demand files / writing over dropped ones (`17d6eba`) | 15.5 / 15.5 | Removed. Many new files found no dropped one large enough. |
| huge pages / none | 15.6 / 16.7 | Kept |
| huge pages / also for the heap that is already in use | 14.9 / 14.3 | Not kept: near the noise, for 9 MB more |
| as built / with Go's profile-guided optimisation | 18.0 / 18.3 | Not kept |

I had expected a sixth from buffers and timers, by adding up their lines in the profile. **They gave a fiftieth or so,
which is inside the noise.** Allocating fell only from 7.1 to 5.0% of the samples: most of its cost is in small objects,
each of which misses the cache. On the corner, wake-ups fell from 729 a second to 677 and 643.

## The whole

| 400 boxes on 25 virtual machines, single runs | eae78ba | c7788ee |
| --- | --- | --- |
| CPU of a box in calm, % of a core | 12.5 | 8.9 |
| allocated, MB a second | 8.4 | 2.2 |
| a collection every | 3 s | 11 s |
| largest box, MB that can't be reclaimed | 177 | 144 |

That is 0.71, and by the pairs above little of it is this work's: the ledger's news began to come in batches between
the two. With the pages of files that they map, the largest process had 214 MB. Whether small reads still stall during
collections was not measured.

On a quiet machine, `generate weekday --seed 8125 --duration 65s` at 2e81618 played 64 boxes on packet links, with nginx
on other cores at the same time:

| | CPU over nginx's | box / site / remote, % | p99, ms |
| --- | --- | --- | --- |
| eae78ba | 2.36, 2.35 | 58 / 41 / 1.6 | 23.9, 24.4 |
| 2e81618 | 2.25 | 49 / 50 / 1.3 | 19.9 |

In three more runs the host took cores away, and the lab called itself a bottleneck: 2.86 for the old build, and 2.54 and
3.75 for the new. In the last, a third of the reads failed, for nginx too. No cold start was measured.

The hop inside the site became *more* common meanwhile, as placement gave up hits for a shorter tail. On the corner, whose
disks are full, three alternating runs took 20.1, 22.3 and 23.1 s at eae78ba, and 22.4, 22.5 and 21.6 at 2e81618. There
the share of reads that left the site rose from 6.4 to 10.8%. It was 6.7% before `273f395`; the cause
[was traced later](full-disks-and-finishes.md).

## A hit

`tidewater-lab hit --flood 2s --trickle 0s --server-cores 2,4 --client-cores 8,10,12,14`, three times each on a quiet
machine. The figures are for 1 KB without TLS.

| | rate over nginx's, 64 connections | 256 connections | p99 at 64, ms: box / nginx |
| --- | --- | --- | --- |
| eae78ba | 0.91, 0.80, 0.81 | 0.87, 0.71, 1.01 | 6.0 to 6.3 / 1.2 to 3.6 |
| 2e81618 | 0.80, 0.91, 0.75 | 0.77, 0.71, 0.55 | 5.5 to 8.9 / 1.3 to 3.1 |
| the same, without the third thread | 0.74, 0.70, 0.70 | 0.46, 0.58, 0.46 | 5.1 to 9.0 / 1.4 to 1.9 |

The third thread stays, since it buys rate and its removal didn't shorten the p99. That is still not within twice
nginx's. The rate at 256 connections may have fallen; a profile shows a little more work in many places, and no one cause.

## What is left

- **A second thread costs a third more.** The corner took 8.5% of a core with two threads and 6.2% with one, in single
  runs: each hand-over between goroutines wakes the other. Writing a request on its sender's goroutine would save two
  of a hop's four. It was not built, because a peer that stops reading could then hold up a writer under the fetcher's lock.
- **Making a file** is 5% of the CPU on ext4 without a journal, which searches past inodes that were lately freed.
- **With the cores saturated,** four runs on packet links lost nearly all hits from site-mates and didn't get them back,
  at eae78ba too. One box made 2,000 handshakes. This was not traced.

## A later look, which built nothing

Profiles of 26 spans of 10 s among 400 boxes at 9f4d3db, where a box took about 10% of a core and moved 5 MB a second:

| | % of samples |
| --- | --- |
| other boxes' bytes: receiving and checking / sending / finding them for the asker | 18 / 15 / 10 |
| the rider's request, of which the write is 6 | 22 |
| writing demand files | 10 |
| the ledger: flushing / following | 4 / 3 |

Two things there are needless. A fetch describes every far source even when a site-mate will be chosen, and a box that serves a site-mate
decodes the record from the catalogue. They are about 2% and 1%, where 15% is wanted and a pair of runs can't show less than 3. Neither was
changed. What would reach the aim is fewer hops inside the site, and fewer copies written, and both are placement's to give.

A hit was measured again, alternately, with two cores for the server and only two for `wrk`, which is too few for a trustworthy p99.

| 1 KB, no TLS | rate over nginx's | p99, ms | nginx's p99 |
| --- | --- | --- | --- |
| three threads | 0.66, 0.71, 0.91 | 9.6, 6.8, 5.5 | 8.0, 0.66, 0.70 |
| two | 0.76, 0.66, 0.63 | 5.4, 6.6, 4.3 | 0.94, 2.0, 0.56 |

So two threads don't reach twice nginx's either, and the third stays.
