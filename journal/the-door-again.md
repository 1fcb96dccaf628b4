# The door, the runtime and the timers, once more

**Problem.** A calm box was to take 0.6 of 0.4.0's CPU. This entry has the part that is not fetching, the mesh, the cache or the ledger.

**Result: about a twentieth where riders use HTTP/2, by adding up the rows below. They were not timed together.** The door's profile is flat, and a wake-up that finds nothing to do is far cheaper than was thought.

## Where it goes

This is 12 boxes of a stadium and 4 of a station, at 100 reads a second each, on five shared cores, before the other parts' changes. A box took 7.7% of a core.

| | % of a box |
| --- | --: |
| riders' reads, in all | 27 |
| the kernel's sending and receiving for them | 4.7 |
| the frontend, cookies, the exchange, the reader, HTTP/1.1 | 1.7, 1.6, 1.5, 1.4, 1.2 |
| the gate | 0.3 |
| the listeners' fences, at each change of the ledger | 1.2 |
| Go's scheduler, with the kernel's switching | 8.1 |
| its monitor thread, the collector, growing stacks | 1.1, 1.4, 0.7 |
| allocating, wherever it is | 5.4 |

**Sample the cores, and not the processes.** `perf record -p` starts and stops a timer at each switch. It put `finish_task_switch` at 12%, and `perf record -C` at 2%.

Of the ten or so system calls of a hit, three or four are the runtime's polls and the read that finds the socket empty. Skipping that read is not safe: the poller is edge-triggered, and forgets an edge as a read begins.

## Each change

Twin stadiums differ by 3% through where placement puts things, which is more than most of these gain. So builds ran at the same time on sites of four boxes, and changed sites
between runs; or played `generate match-night --seed 9109 --boxes 14 --rate 500 --objects 500` at the same time, with `--riders h2`. The machine's other cores were full. Each figure is after, over before.

| change | CPU | wake-ups a second | what it costs |
| --- | --- | --- | --- |
| A queue of waits that is left empty clears its timer. HTTP/2 times each read's turn, and that timer rang for nothing | the night: 0.97, 0.98, 0.97 | 488 → 447; 490 → 461; 493 → 448 | Up to four clears in each span of a wait. The p99s were 49 → 129, 31 → 20 and 24 → 52 ms, with three networks on five cores |
| The governor's timer is replaced, and not reset | hits at 100 a second: **1.03**, 0.98, 0.95, 0.95; a mix: **1.01**, 1.00, 0.97, 1.00 | 30 fewer | a timer's allocation at each look |
| A round's pipe is used by raw calls; a stop brings patient reads' polls forward, so they don't register with the port; and the row above | a mix at 750 a second: 0.98, 0.94, **1.06**, 0.96 | 855 → 776, and the like | none seen: the p99 was 0.1 to 0.5 ms shorter in all four |
| Fifteen requests in sixteen take their turn with no lock | the lock was 0.8% of hits flat out on three threads; not timed | | a round may count 15 turns that are not used |
| A pattern's usual steps are ranked as they are found, and not sorted | its benchmarks: 173 → 71 µs, and 507 → 232. It was 20% of a busy box whose names are numbered, and 1.3% of the stadium's | | none: 932,705 guesses were the same |
| A new client's cookies make four allocations fewer | not timed | | |

## What gave nothing

| | CPU | |
| --- | --- | --- |
| The last huge page of the code, which has the door's own and is mapped in small pages since constants share it | 1.00, 0.98, 0.98, 1.01 | It would make 400 KB of constants executable. |
| With that, the heap's first megabytes on huge pages | twins 1.00; sites 1.06, 0.98, 0.96, 0.97 | 2 to 4 MB more. |
| A timer slack of 1 ms, since Go rounds a sleep down and then sleeps again | the night: 0.99, 0.99, 1.01, and 15 wake-ups fewer | It would slow the port's pauses of 1 ms by a quarter. |
| No timer for the governor at all, as a bound | at 100 reads a second 1.02, 1.00, 0.97, 0.98, and 115 wake-ups fewer; at 30, 1.03, 0.90, 0.85 | It is what ends [a stall](one-thread.md#a-stall). Nothing tells a process that it is about to sleep, so it can't be cleared. |

The last row is the lesson. **A quarter of a box's wake-ups were about 1% of its CPU.** A thread that wakes and finds nothing touches little memory. The dear wake-ups are those that run a read or a message through cold caches.

A calm box has all its threads for about 3% of the time, so narrowing sooner was not tried.

## What stands in the way

A hit at 100 a second takes 125 to 170 µs with the whole of an otherwise idle box, and 15 flat out. The difference is cold caches, spread over some hundred functions, none of which is half a percent of a box.
What could still be had here is about 1% each: the fences, which interrupt three listeners at each change of the ledger; a miss's two contexts and its timer; and the cookies of clients that keep none.
