# The front door: one exchange, and HTTP/2 of our own

**Problem.** Phones use HTTP/2, which went to `net/http` at four times nginx's CPU, behind a second frame parser that guessed at its memory.
A fixed 80 MiB kept 1,435 riders on any machine. Past its capacity on small hits, a box timed everything out.

**Decision.** [The design](../docs/design/front-door.md): room as a share of the box's memory, one exchange with an adapter for each protocol, and a port that knows when it is full.

All figures are from four cores of a machine whose other 28 were busy. Single runs there vary by a quarter. "Before" is 0.1.0, measured earlier on another busy machine.

## Room

| | before | after, once |
| --- | --- | --- |
| idle HTTP/2 riders kept | 1,435 | 15,000 of 15,000, in 294 MB |
| slow downloads kept | 519 | 3,000 of 3,000, in 352 MB, without the kernel's buffers |

15,000 is the port's share of the 20,000 files that the machine allows. At that rate 30,000 would take 580 MB, which was not run.
A box that has only 1 GiB in all has room for 28,000.

## HTTP/2

Reads for each second of CPU, over nginx 1.31's, in three alternating runs. The build had the first cheaper hit handler too, so these are not the door's gain alone.

| row | before | after |
| --- | --- | --- |
| 1 KB | 0.18 | 0.75, 0.53, 0.96 |
| 1 KB, 8 streams | 0.12 | 1.23, 1.68, 1.32 |
| 1 MB | 0.29 | 0.90, 0.75, 0.99 |
| Zipf over 20,000 objects | 0.24 | 0.57, 0.55, 0.91 |
| a visit | 0.34 | 0.95, 0.94, 1.05 |
| HTTP/1.1, 1 KB | 0.56 | 0.83, 0.61, 0.71 |

In a profile of the first row, system calls were 42%, the handler 16%, frames and HPACK 12%, and TLS about 10%.

At 4,200 reads a second on 256 connections, the median wait was 1.1 ms and the p99 23, in one run at a load average over 100. The aim is 2 ms, and needs a quiet machine to judge.

These choices were reasoned, and the losers were not built:

| taken | in place of | why |
| --- | --- | --- |
| Reads run on the reading goroutine, which is replaced if they wait | a goroutine for each stream | That wakes a thread for each read, and can't tell when a burst's answers are all ready |
| A timer of 2 ms finds a read that waits without a sign | a hook in the disk's path | A lock or a page fault gives no sign either |
| Headers are sent as HPACK literals | `x/net`'s encoder | Its table would add to every idle rider. The price is a few hundred bytes an answer |
| A window of 256 KiB for each body, and none shared | 1 MiB shared | Uploads that waited could fill that, and needed a rule of their own |
| All of HTTP/1.1 on the exchange, with `net/http`'s parser | handing connections to `net/http`'s server | Charging and the fence were written twice, and a connection never came back |

`h2spec` 2.2.1, the newest tag that the module proxy lists, passes whole in strict mode.

## Overload

One box with a quarter of a core, 16 KB hits, and clients who dial when their connections are busy and give up after 3 s. Goodput over capacity, at twice capacity:

| step | goodput |
| --- | --- |
| before | 0.18 |
| the new door, with room for every connection | 0.36, in 461 MB |
| a short backlog while the last round was slow | 0.36. One quick round let in all who were dialling again, and accepting and closing took a third of the CPU |
| the port stays full until a second passes without a crowded round | 0.70, with 95% of the CPU in connections' own goroutines |
| a slow round is 50 ms, and not 100 | 0.93, 0.72, 0.69 |
| 25 ms, not kept | 0.71, 0.59, 0.71, alternating with 0.89, 0.63, 0.72 at 50. The aim of 0.8 is missed |
| [two newcomers in a slow round](front-door-trickle.patch), not kept | 0.71, 0.83, 0.94, alternating with 0.72, 0.80. But a newcomer would then wait over 3 s, so a crowd could shut everyone out |
| at 27424a4b, on a quiet machine | 0.70, 0.73, 0.82, 0.88, 0.62, 0.85 |

In such a flood the box spends 87% of its CPU in connections' own goroutines, and under 2% on accepting. What is lost is the price of a read: it rose from 27 µs to 50 in the run
that was profiled, over half of it in the kernel. Capacity is measured on 32 connections and the flood is served on about 800, so we take that for cold caches.

`runtime.Gosched` can't time a round: the runtime takes only 128 ready sockets at once, and the rest wait in the kernel. A byte through a pipe waits behind them all.

A flood of costly reads is still the gate's to refuse, and [needed changes there](bugs/goodput-falls-in-a-flood.md#with-the-new-front-door).

## A burst of handshakes

The attack `TLS reads that wait` failed on a busy machine. It opens 4,000 connections at once, and a rider behind them has 2 s.
Nothing tells a rider from a stranger before the handshake. A connection costs the box about 0.7 ms, 55% of it under the handshake; collecting, there and elsewhere, is 24%.
So the box's two threads need about 1.4 s, by arithmetic. The service calls that were held up then come together, and take up to 1.4 s more.

These runs had four busy cores, shared with the strangers. All three that opened over 27,000 connections passed, and all that opened under 23,000 failed.

| build | passed |
| --- | --- |
| `d1eb6364` | 1 of 2 |
| **the new door** | 2 of 7 |
| the first worker at niceness 3, and not 10 | 0 of 3 |
| pipes of 256 KiB to the workers (`c09d53ec`, reverted) | 1 of 6 |
| those pipes, and niceness 3 | 0 of 2 |
| those pipes, and a worker loads compiled code at the box's priority | 1 of 3 |
| those pipes, and 80 MiB of slack for the collector | 1 of 2, with a peak of 266 MB, from 210 |

Three changes then went in together with those pipes. The calls had come late because the handshakes ahead of them were begun in order, and their workers ran behind the strangers' own process.

- One turn in eight goes to a newcomer that passes the line. Riders who came after the burst waited about 0.1 s, where they had waited 1.5 to 2.
- Workers [keep the box's priority while they use little](bugs/h2-unread-on-a-starved-box.md#mended).
- A compile does not. With that at the box's priority too, the other two boxes' compiles took a third of the machine during the burst.

| four cores, shared with the strangers | handshakes a second | passed | riders of one kind who failed, of 220 |
| --- | --- | --- | --- |
| before the shortcut, at a load average of 60 | 1,500 to 1,700 | 0 of 2 | 11 to 18 |
| with it, at 90 | 1,700 to 1,800 | 0 of 3 | 3 to 9 |
| with it, in a later run of all the attacks | 2,100 | 0 of 1 | 2 or 3 |
| with it, at 30 to 60 | 2,300 to 2,800 | 6 of 6 | 0 or 1 |

No rider on a kept connection failed in any run. Those who still can are inside the burst, in its first 0.2 s, and wait for the box to get through it.
`TLS unread answers` failed 2 runs of 8 in the same way. On eight cores, as `lab/faults/attacks` gives each lane, both passed 4 of 4 with no rider failed, at a load average of 70 to 100. Newest first would only choose other riders to fail, and was not built.

## The collector must know the limit too

The ports were sized to the machine, but Go's runtime knew of no limit without `GOMEMLIMIT`. On a machine of 300 MB, the attack of HTTP/2 bodies that stop
took a box to 356 and 362 MB in 2 runs of 10. With a soft limit of 80%, and no other change, the most in 16 runs was 248. Its cost in CPU was not measured.

## The details, as built in 0.4.0

| a client that | gets |
| --- | --- |
| opens over 250 streams | `REFUSED_STREAM` |
| floods control frames, past 10,000 at once or 1,000 a second | `ENHANCE_YOUR_CALM` |
| keeps its windows shut | its streams reset after a minute |
| chose a cipher that RFC 9113 prohibits | `INADEQUATE_SECURITY` |

An idle rider is charged 16 KiB over HTTP/2 and 80 over HTTP/3, and a slow download about 190. The kernel's buffers are not counted.
