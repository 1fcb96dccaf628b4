# When the machine is short of cores

## The problem
Most tuning was done on 56 boxes, where all was well. At 120 boxes and 4,000 reads a second, confined to 16 cores,
Tidewater collapsed in six runs of six: waits of 15 to 30 s, and no recovery. Alone on 32 cores it ran cleanly, but used
617 s of CPU to nginx's 109. In the field a box has two cores to itself, and one box's share of that is about 6% of one.
But whoever compares systems on one machine will meet it, and a box that can't shed load is a fault in its own right.

## Where it goes
A profile of the whole machine (`perf record -a -g`) showed half a million context switches a second, and nothing large.
Of the boxes' time, half was in system calls; Go's scheduler and its monitor thread took about a fifth; receiving scent
a tenth; hashing and encryption a few percent each. A miss is six small messages and two files, a site hit is two
messages and a file, and each message wakes a sleeping process, which on these virtual machines is dear.

## What was tried
| change | effect |
| --- | --- |
| One thread for each box when there are more boxes than cores (a setting of `dev` and the lab, not of the box) | 56 boxes, ten pairs of runs: 6–24% less CPU, and the same p99 |
| Socket calls between boxes that don't wake the monitor thread, as the [express lane](express-lane.md) does | 104 boxes on 8 cores, which saturates them: lost in the noise |
| No pulls, and slower scent, while a box's own timers fire over 5 ms late | not measured alone |
| All three, 120 boxes on a quiet machine of 32 cores, one run each | 617 s of CPU before and 428 after; p99 31.6 and 31.2 ms |

That left four times nginx's CPU, and the collapse, which [has its own entry](overload.md).

## A second look
A hit takes 20 µs flat out, and a read in the lab took 1,700. The difference is not work but waking: a box sleeps a few
hundred times a second, and each time comes back to cold caches. `strace` of one box showed more than the profile had.
Go's monitor thread woke nearly twice as often as the thread that did the work, because every file call rouses it. A
piece's five requests left in five packets. And with one thread, a fetched chunk was written to the disk *before* its
reader was answered.

| change | its share of the boxes' CPU in a profile, before and after |
| --- | --- |
| Chunks are read with `RESOLVE_CACHED` and `RWF_NOWAIT`. Those can't block, so the scheduler isn't told. If the page cache lacks them, the ordinary calls follow. | monitor thread, with the next row: 11.1 and 5.4% |
| Demand files are written half a second behind, together | 5.9 and 3.6% |
| A goroutine grows its stack once, while it is empty | 4.7 and 2.4% |
| A connection's writer yields once, so that requests made together leave together | not measured alone |
| A held chunk is sent with no status byte, so it isn't copied | not measured alone |
| A floor chunk is read again only if memory has answered for it | 0.4%, but 9% in a flood |
| The relay waits in a raw call while it is busy (for every system alike) | its monitor thread: 26 and 3% of the relay |

With the same days' savings in scent and the catalogue ([scale.md](scale.md)), on a quiet machine of 32 cores,
alternately, for `generate rush --seed 901 --objects 10000 --warmup 15s --duration 20s`:

| 120 boxes | CPU, s | p50, ms | p99 | finish p99 | MB between sites |
| --- | --- | --- | --- | --- | --- |
| before (88a4efc) | 180, 149, 158 | 3.72, 3.52, 3.60 | 31.3, 31.6, 31.7 | 164, 169, 175 | 3,602 to 3,634 |
| after (b134496) | 121, 121, 121 | 3.36, 3.36, 3.33 | 31.2, 30.9, 30.3 | 167, 158, 169 | 3,600 to 3,624 |
| later (39225ca), on a machine that was slower, and whose host took cores away | 161, 144, 145 | 3.60, 3.58, 3.57 | 31.0, 30.6, 30.9 | 170, 169, 167 | 3,523 to 3,540 |
| nginx, on that machine | 52, 41, 42 | 3.67, 3.55, 3.59 | 55.3, 54.5, 54.5 | 194, 190, 191 | 3,340 |

## What is left
We aimed at half, and **saved a quarter**. It is about 3.4 times nginx's CPU. The profile is now flat, so what remains
is the number of messages: at 100 boxes, scent was 105,000 of them, against 254,000 for chunks, which come in bunches.

Not built: one request for a whole piece, since a start's chunks gain from coming from different sources; one large file
for demand copies, since the budget would no longer be exact; and `SO_RCVLOWAT`, to wake once for a chunk that comes in
several packets, which by a count of wake-ups would save about 4%. Huge pages for the heap were tried once, on a machine
too busy to tell.

## After the read path was rebuilt

One request for each hop, a file for each piece and one gateway for gossip [took](fetch-machine.md) a cold run of 50
boxes (`generate rush --seed 1601 --boxes 50`) from 142 s of CPU to 101, where nginx takes 43. The 101 includes two
requests to the kernel, which were then measured apart, on `--warmup 15s --duration 20s --objects 4000`, twice each in
turn:

| | CPU, s |
| --- | --- |
| both | 28, 27 |
| without huge pages for the code and a busy heap | 30, 28 |
| without timer slack for Go's monitor thread | 29, 28 |

Each is worth about a twentieth, which is near the noise. Huge pages stay. Timer slack (`7e768ee`) went: it needs
`CAP_SYS_NICE`, which the lab has as root and an installed box doesn't, so it flattered the benchmarks.
