# Services: where guests run, and where services go

All figures are from one 32-core machine that was busy with other work throughout (load average 20 to 200),
so waits are pessimistic, and single runs unless seeds are given. They repeat with

    go test -tags measure -run Measure -timeout 30m -v ./lab/e2e/services

## A guest can't share the box's process

The plan was wazero inside the box, with its option to stop a guest when a context ends. That option works by leaving
compiled code at the top of every loop. A guest needs no loop to spin: `recursion.wat` calls itself twice, 60 deep. In a
throwaway program with a 1 s deadline on that guest, `runtime.GC()` on another goroutine never returned, and we killed
the process after 15 s. Go can't preempt foreign machine code, so the collector waits for ever with every other
goroutine stopped. One 67-byte publish would have frozen each box that ran it.

Processor time for one call to the Go example, in the same program (median and p99 of 200; 10 for the interpreter):

| way | compile | a call | |
| --- | --- | --- | --- |
| compiled, with the loop checks | 3.0 s | 11.4 / 21.0 ms | doesn't stop recursion |
| interpreted | 0.44 s | 62 / 63 ms | |
| compiled, no checks, memory from Go's heap | 2.8 s | 7.9 / 19.0 ms | a collection for every call |
| **compiled, no checks, one mapping zeroed between calls** | 2.5 s | **5.7 / 10.1 ms** | needs someone outside to kill it |

So a guest runs in a child process, one call at a time, and a runaway is killed. That is also twice as fast, lets the
kernel give reads priority, bounds what the engine doesn't (tables, its own compiler) by watching resident size, and
gives every byte back on a dissolve. It costs a pipe, which is lost in the noise, and memory for each concurrent call.
One worker for all of a service's calls would be smaller, but killing it would fail the innocent ones; that was only
reasoned about. The interpreter's quick load is what checks a module at publish.

Machine code is never sent between boxes, though that would spare the cold start: it can't be verified against the
ledger.

## Half of a call was data segments

A profile put 51% of a call in setting up data segments. Go's linker leaves out runs of zeros, and wrote 60,844 of them
for the example. Merging neighbours before compiling took the engine's part of a call from 6.4 ms and 71,000 allocations
to 3.9 ms and 10,000.

The first attempt did nothing, and we nearly believed that it had: on a noisy machine it seemed to go from 13.2 to
11.2 ms. It gave up on segments that weren't in order of address, and Go's aren't. Its tests all passed, on hand-made
modules. One now uses a real one.

## The examples

A box and its workers confined to two cores; calls over HTTP.

| | greeter (text, 254 B) | departures (Go, 6.1 MB) |
| --- | --- | --- |
| publish, with the check | 0.29 s | 1.0 s |
| cold call | 30 ms | 1.8 s |
| warm call, p50 / p99, from when it was due | 1.6 / 3.5 ms | 7.6 / 11.7 ms |
| calls a second for each core | 1,757 | 140 |
| processor time a call, box included | 0.30 ms | 7.0 ms |
| memory of one worker | 7 MB | 54 MB |

A box that had run no service had no child process, and 4.6 MB of private memory in all. The services' goroutine waits
on a channel, with no timer.

## Reads beside runaways

The same two cores; 500 reads a second of 16 KB, while 16 clients call without a pause.

| the calls | reads' p99 | the calls got | slowest call |
| --- | --- | --- | --- |
| none, before and after | 3.0 and 3.7 ms | | |
| endless loop | 19.3 ms | 504 | 9.0 s |
| endless recursion | 6.7 ms | 504 | 9.0 s |
| memory hog | 5.9 ms | 502 | 1.4 s |
| table hog | 5.4 ms | 502 | 3.4 s |
| flood of output | 5.0 ms | 502 | 0.3 s |
| reading `/objects/../../etc/passwd` | 2.9 ms | 200 | 0.1 s |

The aim was a rise of at most 25 ms, and this run met it. (The last row's 200 is the service reporting its error; a unit
test checks that.) An earlier run missed in that row, with 49 ms, and had 20 ms for recursion and under 7 for the rest.
It had workers at niceness 15 and unmerged segments. The bad row moves from run to run and other work shared those
cores, so we suspect the machine, but haven't shown it. Niceness is now 10, so that a compile isn't starved outright on
a busy machine; the two were not compared fairly.

## Following the callers was too late

Five sites on a line, 20 ms apart, and the Go example. Calls arrive at random times, and wait from when they were due.

- **line:** one box a site. Six calls a second stay 20 s at each site in turn, and then 300 a second come from three.
- **jumps:** two boxes a site. Six stays of 20 s, in random order, at 3 to 23 calls a second. No surge hides the first
  calls.

"Pinned" sends the same calls over the same links to the first box.

    go test -tags measure -run MeasureJourney -v ./lab/e2e/services -seed 11 [-idle-after 10s]

At first a service only reacted: four calls from a site, a compile of two seconds there, and then the calls were local.
Once settled that had under a third of pinned's p99, but over a whole journey it had 1.37x on a busy machine. On cores
of its own it had 73.8 ms on line and 52.9 on jumps (seed 11, `-idle-after 10s`), or 0.80x and 0.51x. Of the slowest
hundredth, 53 of 67 and 15 of 18 were forwarded to another site in the first 5 s of a stay, and most of the rest queued
on the box that they were forwarded to. One call in 23 on line was forwarded. A p99 allows one in a hundred, which at
six calls a second is one call a stay. No threshold can be tuned to that: the copy has to be there first.

## Ready ahead of the callers

A copy now invites the sites around it, as far as its own site's calls pay for their rent. It is the clone's price and
the clone's message, with a chance in place of the calls. The chance is one over the site's rank by distance, a common
model of how people travel. Learning the routes instead would not help with a first train or a stadium's first match,
and was not tried.

![The journey](../docs/services.svg)

p99 in ms over the whole journey, at default settings. No call failed, and none of the moving ones left its site. Pinned
and moving runs were started in turn, some seconds apart, and overlapped on 16 cores that had only such runs to do: from
six to thirteen at once.

| seed | line: moving / pinned | ratio | jumps: moving / pinned | ratio |
| --- | --- | --- | --- | --- |
| 11 | 18.8 / 92.4 | 0.20 | 23.8 / 104.4 | 0.23 |
| 12 | 18.5 / 93.7 | 0.20 | 23.2 / 94.6 | 0.25 |
| 13 | 17.5 / 92.6 | 0.19 | 22.7 / 100.2 | 0.23 |
| 31 | 144 / 113 | 1.28 | 51.4 / 108.7 | 0.47 |
| 32 | 422 / 1,005 | 0.42 | 49.0 / 113.3 | 0.43 |
| 33 | 199 / 236 | 0.84 | 60.0 / 126.9 | 0.47 |
| 41 | 28.1 / 156 | 0.18 | 29.8 / 107.5 | 0.28 |
| 42 | 91.9 / 218 | 0.42 | 48.0 / 98.0 | 0.49 |
| 43 | 400 / 165 | 2.42 | 37.4 / 93.7 | 0.40 |

Seeds 11 to 13 ran on 9c25412, while the machine was quiet, and the rest on cacf140, at a load average of 50 or more.
Jumps met the aim of 0.7x in all nine. **Line missed it in three.** The slowest calls there all ran on the box that they
came to, during the surge, and pinned's were slow too. In the last batch 10 to 13 of the 16 cores were busy with the
overlapping surges. We suspect that a call then takes long enough for 100 a second to outrun the one worker that is
waiting, and that more start too slowly. Sending the overflow to the idle copies nearby is the thing to try next; it
must not spread a runaway. The two commits were never compared in a slow batch at this surge, so the difference between
them (the last rival below) is not ruled out as a cause.

The picture is seed 21 with `-idle-after 10s`: 11.1 / 110.4 on line, and 54.9 / 110.1 on jumps. Seed 31 with it, in the
slow batch, had 204 / 162 and 109 / 100.

### Each part switched off, and the rivals

The p99 moved more between batches than with any part but the first, so the table also has what noise moves less. It is
seed 31 with `-idle-after 10s`, and each cell is line, then jumps. The last column is seed 11 at default settings, in
the quiet batch.

| | calls sent to another site | slowest first call at a box, ms | workers, mean | p99, ms | p99, quiet |
| --- | --- | --- | --- | --- | --- |
| **as it is** | 0, 0 | 15, 14 | 6.8, 5.7 | 204, 109 | 17.0, 18.5 |
| nothing ahead | 1,324, 243 | 116, 149 | 3.6, 2.3 | 1,455, 133 | 19.8, 48.3 |
| files not prefetched | 0, 0 | 31, 68 | 6.9, 6.0 | 154, 88 | 11.3, 20.8 |
| the site's other boxes not told (jumps) | 0 | 92 | 5.8 | 85 | 17.4 |
| rival: machine code ahead, but no worker (a6f9c7a) | 50, 5 | 61, 295 | 4.5, 2.6 | 212, 84 | |
| rival: workers added at once, doubling (9c25412) | | | | | 18.8, 23.8 |

- **Prefetching files and telling the site** do nothing for these journeys' p99, where a box's first call is one in 200
  or fewer. They stay because they take a trip between sites off that call, which is one in a hundred as soon as stays
  are shorter or sites have more boxes.
- **Machine code without a worker** saves a third to a half of the workers, and was the first plan. But a worker takes
  75 ms to load the Go example from its machine code, over half of it in the engine's validation, and the first calls
  must wait or be forwarded. With seeds 21 to 23 it forwarded 43, 50 and 97 of line's calls, against the 66 that a p99
  allows. It is what a copy falls back to after the steady time.
- **Doubling the workers** as soon as a call waits kept 7.2 of them against 5.3, for no gain. With `-surge 1200` on
  crowded cores it failed 366 calls of 24,686, where adding one at a time failed none. The quiet runs of "nothing ahead"
  and of the next two rows had it.

Being ready has a price: about twice the workers of reacting, while the service is busy, and a compile and 29 MB of disk
in each site around it.

### What went

- **Dissolving for being poor,** with its minimum age, its count of busy cores and the rates that copies told each other
  through the directory. It had made 75 clones in five minutes of swinging demand until the minimum age was put beside
  it. An idle worker now stops by itself, and the box's limit on workers settles who keeps one, so there is nothing to
  swing.
- **A migration's account of savings,** its second, faster count of calls, and the rule that a clone waits for a
  migration. The decayed counts are the savings forgone. Demand that pays for a clone gets one, and the copy behind
  falls idle; only thinner demand migrates.
- **The least rent.** Prices are spread over the steady time, which is short enough not to need one.
- **The module in the box's memory,** up to 32 MiB for each of 16 services, which would now have stayed for days. It is
  on disk with a checksum.

The prices (15 ms of waiting for a second of compiling, 0.5 ms for a megabyte) were chosen so that one call a second
draws a service across 5 ms. They were not tuned on anything, and did not change.

### Wrong guesses

- The first rule for going ahead counted all of a copy's calls. Seven sites making one call in five seconds each then
  got seven copies, which a scenario in `internal/service/hosting` caught. Only callers who are in the copy's site can
  move on from it.
- Under a load average of 130, on shared cores, the new design forwarded no call and still had a p99 of 164 and 170 ms:
  workers run at a low priority, and no placement makes up for a box with no processor to spare. (The old one had 707 ms
  on jumps, and failed 3% of line's calls, but not in the same minutes.)
- Callers who appear beyond the 16 boxes that are ready, or whose service was too quiet to pay for any, still wait for a
  clone as they did.

## Only trusted boxes answer for others

Bytes from another box are verified; a service's answer can't be. Forwarding to any box would have let a stolen one
forge answers to other boxes' clients. So an ordinary box may run a service only for its own. It costs sharing within a
site of ordinary boxes.

## In the lab

`lab/workloads/services` makes 600 calls along four sites, through a kill, a pause and a cut, each checked byte for
byte: none failed, and no promise was broken. The median was 1.7 ms. The slowest were made at the paused box, and waited
the client's one second before trying the next.

## The details, as built in 0.4.0

| rule | when |
| --- | --- |
| start | It is called, and runs nowhere within reach. |
| ahead | Its callers may turn up in a nearby site, and being ready there is worth its rent. A busy service is ready on up to 16 boxes. |
| clone | A copy at a calling site would be worth twice its rent, or calls wait over 50 ms for a worker. |
| migrate | Its callers wouldn't pay for a second copy, but another site would save them 40% of their delay. |
| rest | It has been idle for about ten minutes, or less with a short `--idle-after`. Its worker stops, and its machine code stays. |
| dissolve | It has been idle for most of `--idle-after`, or the box needs its place. |

A host may be further on in the ledger than the client's box. So for a private bucket, that box catches up with all that the call read before it judges the client's right.

Each copy of [a service](../docs/guides/services.md) counts its calls by the site that they came in at, and decides for itself. Its **worth** is calls a second
times the delay that it saves them. Its **rent** is a price for its compile time and memory. The rules are
`internal/service/hosting`.
