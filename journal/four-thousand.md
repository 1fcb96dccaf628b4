# Four thousand boxes

The fifth attempt was the first to play its whole workload, and it failed. [past-scale](past-scale.md) has its figures.
Its build, 1d4db6b, had passed 400 real boxes, and a cut among 4,000 in simulated time.

## What failed

The workload publishes most of its catalogue from one site. With only 40 publishers, 14,563 of the publishes went through that site's first box, which
also led the ledger, and was on the busiest machine. In its first 2 s they took 0.3 s at the median, and after 10 s they were failing. At 20 s it lost its seat as
leader. It never recovered, and it ended with 2.5 GB.

Its profile at 140 s has 63% of its CPU, and 47% of its heap, in `Family.complete`. That finds a stand-in for a holder that is late, and it asked the mesh
about each of the 4,000 boxes, under locks that Raft's messages and the ledger's changes need too. A publish asks up to 16 boxes. So choosing
holders cost a failing publish hundreds of times what it cost a good one, and that made the others fail. Why the first holders were late is not in the record. Nearly
every holder needed a handshake, and the box took 77% of a core from the start.

It broke both rules of the design at size: work in proportion to the network, and failure that makes more work than success.

## Why nothing had shown it

- **The simulation publishes twice a second,** and charges a fixed price for a message, so a loop over the roster costs it nothing.
  At 25 a second for each trusted box, among 1,500, it still passed.
- **Among 400 boxes** the same box took 29 publishes a second, and `complete` was 0.1% of its CPU. Holders were seldom late, and the loop was a tenth as long.
- **Earlier large runs had a publisher for every eight boxes.** I added `--publishers` for this one, since few boxes should be trusted. I checked that
  the preload would be quick enough through 40, and didn't look at how the later publishes fell among them.

## The mend

A stand-in is now chosen among 96 boxes drawn at random, as many as compete for the first choice. And stand-ins come out of a budget that
successful holders fill. Each has a test that failed before.

| | before | after |
| --- | --: | --: |
| boxes looked at for one stand-in, among 4,000 | 4,000 | 96 |
| boxes asked by 300 publishes that all fail | 4,800 | under 1,500 |

An independent check found what each costs, and both were left, since either cure brings back work that grows with failure:

- **A network that is all but full may say 507 too soon.** With room at 3, 6 and 16 of 4,000 boxes, 123, 13 and 0 of 200 publishes were refused. Before, none was.
- **A burst that meets a cut can spend the budget.** With half of 100 sites cut off, 34 of 400 simultaneous publishes got 503. Before, none did. At 50 a second there was no difference.

I also thought of drawing holders from a window that slides along the ring, so that most would have a warm connection. That saves two handshakes in
three at best, and makes disks fill unevenly. It was not built. Nor was a limit on publishes under way, so a box that is sent more than it can
take is still bounded only by its connections.

## The collapse was not reproduced

So the mend is of the cause that the profile shows, and **no real run has shown that it is enough.** [A later test](bugs/publisher-collapse.md), with a
simulated core, collapses without the mend and not with it. These were tried, on 25 virtual machines:

- **4,000 boxes with almost no readers.** At 160 to a machine, the machines were too busy to finish starting.
- **1,000 boxes with 32 warm connections each,** 37 publishes a second through one of them, and few reads. That box's machine was given 32 busy loops for
  10 s, and neither build noticed. Then its link had 100 to 600 ms of delay and 15% loss for 10 s. Both builds took every publish, and both recovered. One run of each:

| | 1d4db6b | 49117e3 |
| --- | --: | --: |
| the box's CPU before, % of a core | 46 | 38 |
| in the 5 s after the link was restored | 113 | 94 |
| the median publish then, ms | 909 | 339 |
| its memory then, MB | 159 | 144 |

The CPU differs by as much before the fault as after it, so that shows little.

    tidewater-lab generate target --boxes 1000 --machines 25 --publishers 10 --publishes 50 --rate 4000 --objects 8000 --sample 2 --shrink 2 \
        --disk-factor 30 --ramp 5s --warmup 70s --duration 10s --cut 2s --calm 5s --out work      # and TIDEWATER_WARM_PEERS=32

## The run's own time

| step | seconds |
| --- | --: |
| starting 80 machines, adding 90, and adding 80 | 177, 215 and 220 |
| copying the programs, making the shares, joining, and the preload through 40 boxes | 255 |
| playing | 546 |
| closing, which waited for the box that had failed; exchanging tables and summing up | 122; 35 |

Machines are paid for from the moment they are asked for. Asking in three steps took a tenth longer than asking for all, and cost about a quarter less.
The collapse could be seen 20 s into the run, but I looked only at one machine's progress, and not at the publishers'. Look at the busiest
publisher in the first minute, and stop if it is failing.

## What else the record shows

One box's collapse could hide other faults, so the record of that run (build 1d4db6b) was searched for them, and compared with
a run of the same build among 400 boxes. Nothing below was run again: the causes are read from the tables and the profiles.

### Every violation was at one box

With no limit on how many it lists, `merge` finds 66 violations. Fifty are probes that stadium1-0 did not answer, and 16 are
closing reads that timed out there; the other 212,615 closing reads succeeded. No acknowledged version was short of its floor,
no answer was wrong, no client went back, and no disk passed its limit.

This is the time from a probe's acknowledgement to the answer that had it, at the other boxes that were in reach:

| probes | median box | p99 | slowest box |
| --- | --- | --- | --- |
| warmup, peak, flash crowd, calm | up to 0.21 s | up to 0.74 s | 1.2 s |
| with 189 boxes dead | up to 0.10 s | up to 0.35 s | 4.3 s, mall44-16 |
| 4 s after they were started | 0.06 s | 0.80 s | 8.2 s, mall37-2 |
| during the cut | up to 0.21 s | up to 0.67 s | 2.9 s, station422-5 |
| at the heal | 0.14 s | 3.9 s | **11.4 s**, station276-3 |

The heal has no slack. The 11.4 s, and 10.2 s at station219-1, are not violations: those reads began in time, were held, and
got a new enough version. But station276-4 first gave the new version to a read that began 8.2 s after the publish did,
and if it had refused one more, that would have been a violation.

### The rate was played, but a quarter of it found nothing

The players sent 400,000 reads a second (399,800 to 403,800 over each 20 s) from 65 s to 545 s. The tables show 350,000 falling
to 288,000, since they leave out a 404 for a name whose publish was never acknowledged. Three publishes in ten are of a new
name, which takes over an old one's demand, so each failure diverted some for good. On one machine such reads rose from 6% to 27%.

A healthy run will therefore count 400,000 a second for eight minutes. It will also serve up to 39% more objects than this one did,
so this run's waits, and its uplinks (the fullest took 242 Mbit/s of 250), are on the hopeful side.

### The restart and the heal ran out of CPU

A machine is full when its processes have about 6.2 of its 8 cores. Its boxes usually take 1.8.

- **The restart** (live p99 2.3 s for one step, and 63 ms among 400). Here 189 boxes started on 13 machines, 14.5 to each. Among
  400, 16 started on two, 8 to each, with a catalogue of half the size. The three machines that were examined were over 90% busy for 6 to 9 s.
  A box was ready 6.8 s after its start at the median, and 14.0 s at worst. Reads count as live from the instant of the start.
- **The wiped box** had its snapshot of 370 pages 8.7 s after its start, and was ready at 12.6 s.
- **The heal** (748 live reads refused). A box that was cut off has about 480 connections open, most of them held reads, and 75 s of the ledger to
  apply, and its CPU trebles. None of that is more than among 400. But among 46 machines with such boxes, five passed 90%.
  Station276's stayed at 89% or more for 9 s, in which its boxes had under half a core each. They shed reads, each refused client tried the site's
  other boxes, and the six shed 17,410 between them. A shed read waits for one of eight turns, first come first served, which is how a probe
  was held for 9.5 s. `plan` expects nothing extra of a box at a heal, so it had put 11 more boxes on that machine.
- **mall44-16** (304 MB, and the examples of most avoidable failures). Sixteen of its site's 17 boxes died, and it had all their reads.
  The lab divides a split site's uplink among machines by their boxes, so it had 59 Mbit/s of the site's 1,000, and
  that was full from 206 s to the restart. Reads piled up behind it. As its site's only gateway it also made 60 handshakes a second, and used
  three quarters of its one thread, so the whole uplink might not have been enough. It was under 150 MB about 20 s after the others returned.

Seven more boxes passed 150 MB, by up to 11 MB: five at the heal, and two just after the preload.

### What grows with the network

An ordinary box took 8.3% of a core at the peak and 6.9% in the calm, by ten boxes' profiles, against 6.6% and 6.4% among 400.
Its heap was the same. The largest difference, 0.7% of a core, is the confirming of all those 404s. Two things do grow, and are small:
the mesh's upkeep and planning (0.21% of a core against 0.09%), and the audit of floors (0.21% against 0.04%). These rest on a few
dozen samples. A box that was cut off took no more than among 400, during the cut or at the heal.

The ledger's traffic was 49 KB/s a box, against 9 among 400 and among 1,000. It followed the number of entries, at about
950 bytes each in place of 185. The likely cause is the 404s again: each challenge's answer brings the entries that the asker lacks, and
several are under way at once. That was not proved, so the next run should look at it.

The voters, from the start of the peak to the failures. CPU, messages and bytes sent include the reads that they serve, and memory
is the most in the whole run that could not be reclaimed.

| boxes | build | leader: CPU | messages/s | KB/s | MB | others: CPU | messages/s | KB/s | MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 128 | dfa16b1 | 38% | 1,181 | 10,558 | 112 | 11–17% | 308–530 | 2,924–5,646 | 104–114 |
| 400 | 1d4db6b | 47% | 1,152 | 9,967 | 122 | 12–18% | 294–541 | 2,546–5,386 | 107–112 |
| 1,000 | fc51d8c | 47% | 1,480 | 11,421 | 144 | 12–22% | 466–725 | 3,193–8,994 | 128–145 |
| 4,000 | 1d4db6b | 40% | 1,152 | 3,304 | 127 | 20–33% | 536–939 | 3,476–4,930 | 119–130 |

The others include the box that took a dead voter's seat later. The last row leaves out stadium1-0. Its leader is stadium6-0, which
took over at 21 s, and took one publish a second; the leader among 400 took 29.

### Why the summaries were large

A machine's summary carries whole each publish that was never acknowledged, and every read of it, since only those reads
can tell its version. With 14,754 such publishes that was 4.6 million rows, and files of 0.4 to 1.4 MB. Without those rows the largest is 89 KB.
Among 400 there were 116 rows, and the largest file was 82 KB. A healthy run's should be about as small.

### The plan now leaves room for a heal

Since this run, `plan` expects more of a box that will be cut off, and gives its machine fewer others.
[An independent check](audits/changed-tests.md) judged that this only keeps the lab from being the bottleneck. A better heal in the next run will be owed to that, and not to the boxes.
