# Keeping bulk out of the way, and hedging

## The problem
A priority queue in the box does nothing about the queue in the link, which holds 50 ms. One clip fills it, and every start
behind it waits that long. Nobody tells a box how fast its links are.

## Pacing
The box that wants a chunk decides when to ask, so the receiver paces. It learns a path's speed from the least time that a chunk
ever took beyond the round trip, and the queue from the rest. Starts never wait, but are charged.

Two controllers were built, and tried against one first-in, first-out link (`go test -v ./internal/transport/pacing`). Cells are the share of
the link used, and the 95th percentile of its queue in ms.

| boxes, Mbit/s, round trip | cut the rate once a round trip (`f1458f4`) | like a window, gain 0.5 | **like a window, gain 0.2, capped near the measured speed** |
| --- | --- | --- | --- |
| 1, 100, 20 ms | 73%, 43 | 97%, 19 | 98%, 0 |
| 4, 100, 20 ms | 78%, 121 | 90%, 34 | 96%, 28 |
| 2, 100, 80 ms | 80%, 72 | 98%, 23 | 100%, 8 |
| 1, 1000, 40 ms | 78%, 18 | 100%, 7 | 100%, 2 |
| 8, 1000, 10 ms | 78%, 26 | 95%, 13 | 100%, 6 |

A rate, unlike a window, keeps sending while the queue grows, and then over-corrects. Letting the latest queue slow the very next
message gives a rate the window's self-clocking. Several leads pulling at once through a thin uplink is still the weak case, and is why a
stripe is 4 MiB: most objects then have a single lead.

On 56 real boxes, each pair run one after the other on one virtual machine:

| | p99 | p99.9 | worst site's p99 | finish p99 |
| --- | --- | --- | --- | --- |
| rush, not paced / paced | 26.8 / 24.9 | 68 / 44 | 70 / 44 | 103 / 104 |
| match, not paced / paced | 40.7 / 27.4 | 103 / 55 | 113 / 61 | 232 / 172 |
| rush, tail asked for with the start / 2 ms after it | 24.6 / 24.3 | 44 / 43 | 44 / 42 | 105 / 97 |

The last row is within the noise. It stays because the fault is real and the cure is ten lines: Go runs the newest goroutine first, so the tail was asking before the start.

**Delay is not always a queue.** On a machine short of CPU, 184 large reads timed out with no fault injected. We believe that the pacer took
scheduling delay for congestion and slowed to its floor of 0.5 MB/s. The floor is now 15% of the measured speed (`7d8017a`). We could not confirm the cure: the only
repeat was so overloaded that both builds failed (7,772 reads before, 1,931 after).

## Thin uplinks at full size
At 120 boxes the real p99 was 34 ms where the model said 24, and the excess was in sites of four or five boxes behind 100 Mbit/s. These are single runs, one after another on one shared
machine of 32 cores, of `generate rush --seed 21 --warmup 35s --duration 45s`:

| | p99 | p99.9 | worst site | finish p99 | hedges |
| --- | --- | --- | --- | --- | --- |
| `a5f6f03` | 34.4 | 71 | 71 | 163 | 3,629 |
| site-mates keep one pace, and a start's chunks are spaced at the link's speed | 32.5 | 71 | 73 | 177 | 3,280 |
| and the speed is measured afresh (`ae9e04f`) | 29.1 | 51 | 49 | 172 | 247 |

The first guess, that boxes pacing alone were colliding, was true but small. Reading one site's slow reads in order showed a *single* 2 MB transfer filling the queue, which a working
pacer can't do. It had learned the link's speed from chained publishes during the preload, when the lab's caps are off, and it remembered the best speed for up to a minute. The lab
made that happen, but a real link can slow down too. Publishes now have pacers of their own, and a busy path is measured afresh every 5 s. The two were not measured apart.

It had a price that this workload didn't show. In a 48-box match, the p99 wait fell from 31 to 28 ms and the worst site's from 76 to 46, but the finish p99 rose from 215 to 355 ms, past nginx's 276. Switching each of
the three parts off in turn, on a machine too busy to trust, didn't single one out. The causes were [found later](thin-uplinks.md).

## Hedging
An answer is overdue at about one and a half times what its path should take, plus 10 ms. A silent box in another site is then
doubted, and the next best is asked. A lead is different, since it may rightly be waiting on a far source: it is probed, which takes 2 ms.

**The first real run collapsed.** On an overloaded machine everything was late, so 201,016 of about 650,000 requests were hedged, which doubled the
bytes and kept everything late. Hedges now have a budget of 4% of requests (`7bdb350`), apart from silences of over 400 ms. A healthy run hedges about one request in 4,000.

With the budget at zero, so that only those long silences are hedged, the storm's live p99 was 30.4 ms against 30.5 with it. We
had expected more. Each box pays for a stopped peer once, and then avoids it, which is too rare to reach a p99. The budget is for
those few reads, which wait tens of milliseconds instead of 400.
