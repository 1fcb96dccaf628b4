# Services: where guests run, and where services go

All figures are from one 32-core machine that was busy with other work throughout (load average 20 to 200),
so waits are pessimistic and single runs. They repeat with

    go test -tags measure -run Measure -v ./lab/e2e/services

## A guest can't share the box's process

The plan was wazero inside the box, with its option to stop a guest when a context ends. That option works by
leaving compiled code at the top of every loop. A guest needs no loop to spin: `recursion.wat` calls itself twice,
60 deep. In a throwaway program with a 1 s deadline on that guest, `runtime.GC()` on another goroutine never
returned, and we killed the process after 15 s. Go can't preempt foreign machine code, so the collector waits for ever with
every other goroutine stopped. One 67-byte publish would have frozen each box that ran it.

Processor time for one call to the Go example, in the same program (median and p99 of 200; 10 for the interpreter):

| way | compile | a call | |
| --- | --- | --- | --- |
| compiled, with the loop checks | 3.0 s | 11.4 / 21.0 ms | doesn't stop recursion |
| interpreted | 0.44 s | 62 / 63 ms | |
| compiled, no checks, memory from Go's heap | 2.8 s | 7.9 / 19.0 ms | a collection for every call |
| **compiled, no checks, one mapping zeroed between calls** | 2.5 s | **5.7 / 10.1 ms** | needs someone outside to kill it |

So a guest runs in a child process, one call at a time, and a runaway is killed. That is also twice as fast, lets the kernel
give reads priority, bounds what the engine doesn't (tables, its own compiler) by watching resident size, and gives every
byte back on a dissolve. It costs a pipe, which is lost in the noise, and memory for each concurrent call. One worker for all
of a service's calls would be smaller, but killing it would fail the innocent ones; that was only reasoned about.
The interpreter's quick load is what checks a module at publish.

Machine code is never sent between boxes, though that would spare the cold start: it can't be verified against the ledger.

## Half of a call was data segments

A profile put 51% of a call in setting up data segments. Go's linker leaves out runs of zeros, and wrote 60,844 of them for the
example. Merging neighbours before compiling took the engine's part of a call from 6.4 ms and 71,000 allocations to 3.9 ms and 10,000.

The first attempt did nothing, and we nearly believed that it had: on a noisy machine it seemed to go from 13.2 to 11.2 ms.
It gave up on segments that weren't in order of address, and Go's aren't. Its tests all passed, on hand-made modules. One now uses a real one.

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

A box that had run no service had no child process, and 4.6 MB of private memory in all. The services' goroutine waits on a channel, with no timer.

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

The aim was a rise of at most 25 ms, and this run met it. (The last row's 200 is the service reporting its error; a unit test checks that.)
An earlier run missed in that row, with 49 ms, and had 20 ms for recursion and under 7 for the rest. It had workers at niceness 15
and unmerged segments. The bad row moves from run to run and other work shared those cores, so we suspect the machine, but haven't shown it.
Niceness is now 10, so that a compile isn't starved outright on a busy machine; the two were not compared fairly.

## Following the callers

![The journey](../docs/services.svg)

Five sites 20 ms apart, `--idle-after 10s`, the Go example. Six calls a second stay 20 s at each site, and then 300 a second
come from three. "Pinned" sends the same calls over the same links to the first box. The lower chart stops at 150 ms.

| p99 | placing itself | pinned | ratio |
| --- | --- | --- | --- |
| second half of each stay | 16.4 ms | 94.2 ms | 0.17 |
| second half of the surge | 25.0 ms | 88.5 ms | 0.28 |
| the whole journey | 164 ms | 120 ms | 1.37 |

The aim was 0.3 once settled. It ran nowhere 10 s after the last call. Over the whole journey it is *worse* at p99, though its median is 7.7 ms
against 65: nine calls in ten belong to the surge, whose first seconds, before the clones have compiled, all land on one worker
at the end of the line. An earlier run missed, with 0.75 and 0.67: a warm call then took 12 ms, at a lower priority, with the load average between 65 and 90.

At six calls a second it moves by cloning ahead and dissolving behind, not by migrating: the clone is worth its rent within a second, while the old
site's demand still looks alive. Migration is what thin demand does. Tried by hand on `dev`, two calls a second moved the Go example 5 ms in 8 s,
and then one call a second moved it 75 ms in 12 s. Only the rules have an automatic test of that.

## What the rules got wrong at first

Both were found by the scenarios in `internal/service/hosting`, on their first run.

- **Ping-pong.** Three calls a second, changing sides every 2 s, made 75 clones and 74 dissolves in five minutes. A clone arrived just as its side
  fell quiet, and was judged after 2.5 s on counts that had begun at zero. A copy may now not dissolve for being poor until it is two memories old.
  The same demand makes at most two moves.
- **Cloning where a move would do.** A migration must wait until the saving forgone has paid for the compile, and a clone needn't, so the clone always
  won. When a migration looks right, the clone rule now waits for it.

The prices (15 ms of waiting for a second of compiling, 0.5 ms for a megabyte) were chosen so that one call a second draws a service across
5 ms. They were not tuned on anything.

## Only trusted boxes answer for others

Bytes from another box are verified; a service's answer can't be. Forwarding to any box would have let a stolen one forge answers
to other boxes' clients. So an ordinary box may run a service only for its own. It costs sharing within a site of ordinary boxes.

## In the lab

`lab/workloads/services` makes 600 calls along four sites, through a kill, a pause and a cut, each checked byte for byte: none failed, and no
promise was broken. The median was 1.7 ms. The slowest were made at the paused box, and waited the client's one second before trying the next.
