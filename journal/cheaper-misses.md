# Making the misses that remain cheaper

**Problem.** On workloads by someone else the p99 was 0.7 to 0.9 of nginx's, a large read's last byte came 1.4 to 2.2 times as late, and a publish took seconds.
A third of the slowest reads had no earlier reader, so no forecast can help them.

[`fair.py`](../lab/workloads/fair.py) was written for this: a cold tail, downloads and riders' clips, on uplinks of 100 to 2,000 Mbit/s. It has been tuned on, so it proves nothing about unseen traffic.
Real runs are by HTTP/2 on packet links, four to six at once on a quiet 32-core machine. The lab flagged about half of them as late, and two runs of one build differ by 5% at p99 and 20% at the last byte.

## Where the slowest hundredth spend their time

A temporary trace logged every request and chunk at every box. These are means, in ms, of those that left their site, before any change here.

| | whole wait | round trip | wire | a thinner source | hops in the site | queues, TCP and CPU |
| --- | --: | --: | --: | --: | --: | --: |
| `rush`, 24 boxes | 52 | 34 | 5 | 2 | 3 | 8 |
| `match`, 24 boxes | 51 | 32 | 4 | 2 | 3 | 10 |
| `fair`, three seeds | 44 to 51 | 19 to 25 | 4 to 7 | 1 to 2 | 3 to 6 | 12 to 14 |

So **distance and wire are three fifths to three quarters,** and the rest bounds what a better transport can gain. The median far miss is within 1 to 3 ms of its least.
We had guessed that cold congestion windows were most of the gap between the model and real runs. They are not: a start of 256 KB loses 2 ms at the median, and 12 at p90.

## Three ways to shorten the distance: none was kept

All are from the model. *Tail* is the mean wait from p98.5 to p99.5, in ms, and *bytes* are over an ideal cache's, warmup included.

### Each neighbourhood keeps every start

[As a bound](cheaper-misses-bounds.patch), on `ba784d13`: every site has a copy of every start within 20 ms, at once and with no queue. Beside it is the old first fill, cut to about the same bytes.

| tail / bytes | no fill | a neighbourhood's starts | each site's own guesses | within 12 ms, and paid for long ago |
| --- | --- | --- | --- | --- |
| `fair` | 33.8 / 0.98 | 19.5 / 1.28 | 20.6 / 1.27 | 15.0 / 0.87 |
| `evening` | 18.8 / 0.76 | 8.5 / 0.92 | 8.3 / 0.99 | 8.5 / 0.65 |
| `rush`, 32 boxes | 33.1 / 0.96 | 22.1 / 1.49 | 22.0 / 1.49 | 7.5 / 0.61 |
| `town` | 35.1 / 0.99 | 19.2 / 1.25 | 23.6 / 1.23 | 17.9 / 0.76 |
| `transit`, 28 boxes | 28.5 / 1.24 | 26.8 / 1.47 | 25.8 / 1.39 | 22.5 / 1.22 |
| `target`, 1,000 boxes at 10 reads a second (25 ms, then 15) | 55.9 / 1.17 | 49.8 / 3.40 | 44.4 / 4.47, or 52.1 / 1.62 | 43.1 / 1.07 |

The disk is cheap, and the bytes are not. A short run can't pay for a catalogue, and byte for byte a site's own guesses do as well on all but `town`.
The last column is what a network that is weeks old might have. It has no fair rival here, since in weeks a site's own guesses are paid for too.

[As a rule](cheaper-misses-rules.patch), on `2a019dfe`, inside [the one budget](one-budget.md): sites are ranked afresh for each object, and one counts as its own gain the wait of every neighbour that is nearer than the nearest
of a higher rank. So no two fetch the same start, and no message is added. Gossip already tells where it is.

| tail / bytes | without | with |
| --- | --- | --- |
| `fair`; `town` | 22.5 / 1.31; 26.9 / 1.14 | 21.9 / 1.31; 26.2 / 1.14 |
| `longtail`, cold; warm | 39.9 / 1.40; 37.7 / 1.41 | 39.4 / 1.43; 37.7 / 1.41 |
| `evening`; `transit`; `weekday` | 6.6 / 1.05; 25.9 / 1.43; 8.0 / 1.27 | 6.6 / 1.05; 25.8 / 1.44; 7.8 / 1.27 |
| a part of `target`, at two rates | 41.2 / 1.19; 34.7 / 1.18 | 41.1 / 1.22; 34.4 / 1.18 |

It gains up to 3% of the tail, for up to 3% of the bytes. A weight of three or four, counting on the higher rank's copy, and a slow line at 2% changed as little.
The likely reason is that the price of a copy already counts on a neighbour's. It was not run on real processes.

### Floor copies go where they will be read

A series that is ordered already has this. For any other version, a publisher that knows every site's reads of the name or its folder, free of charge, gained 5% of the tail on `weekday`, and between -1 and 0.5% on five others (the second patch).
New versions are few, and even disks leave little choice.

Choosing the copyset that best covers the map, for every object and with all round trips known, moved the tail by up to 5% either way (the first patch). With no regard for even disks it gained 18% on `evening`, and lost 24% on `transit`.

### A start from two copies at once

The best split of each start between two holders gained 0.3% at most. The reader's own uplink is usually the thinner, and the second copy is farther by more than the wire that it saves.
The fetch machine already splits a start when it has seen the nearer source to be slow.

## What was kept

*The town* is `BenchmarkATownsWaits` in `internal/read/fetch/machine`: real machines on simulated uplinks, with no noise. Real runs resolve only the larger effects.

### A push is bounded by what its path has carried

A publish's lanes together filled the thinner uplink's queue, and each miss that crossed it waited there. `mux/push.go` allows 1.5 round trips of the measured speed.

| `fair`, seeds 1 to 3 | mean wait from p98.5 to p99.8, ms | mean publish of over 1 MB, ms |
| --- | --- | --- |
| no bound | 31.0, 31.3, 32.9 | 574, 446, 509 |
| 1.25 round trips | 30.3, 29.0, 31.3 | 595, 463, 536 |
| 1.6 | 29.9, 29.1, 30.0 | 561, 485, 548 |
| no clips published at all | 28.4, 28.8 | |

After the first fill was removed, one more pair showed no gain at that tail (36.6 and 36.3), and 73 against 63 ms at p99.9.
**A publish's p99 is still 0.6 to 1.1 s,** where nginx's origin takes 0.1 to 0.2. By the code, that is about 14 round trips in series, and the wire of a holder with 100 Mbit/s.

### An uplink keeps what it has proved, and each source has a window

One estimate served for the uplink and for whichever source was sending. Thin sources dragged it down: a site with 1,000 Mbit/s asked at 114 to 136. Now the way from each site has its own speed and window,
and a read takes a second holder when the first is the limit. In the town, 4 MB from a thick source after three reads from a thin one had taken 1.6 times as long as before them, and a read beside one from a thin source 3.3 times.

| | before | after |
| --- | --- | --- |
| the town, last byte: p50, p90, p99 | 75, 215, 516 | 72, 201, 468 |
| real, mean of the slowest 5% of last bytes: `fair`, `weekday`, `patchwork` | 327, 301, 6,098 | 303, 280, 5,684 |
| `match`, two seeds; a part of `target` | 496, 424; 2,288 | 457, 460; 2,065 |
| real p99 wait, in that order | 32, 37, 93; 48, 41; 86 | 32, 38, 95; 51, 40; 88 |

So it gains about 7% there, and nothing at the p99 wait. A large read still takes 1.5 times its round trip and wire at the median, and three times at p90.
On `fair` and `match` the last byte's p99 was already 0.7 to 1.3 of nginx's, so **the 1.4 to 2.2 was not reproduced.** Its likely cause is the long orders that [one budget](one-budget.md) ended.

### Site-mates take turns

A notice had to be worth 2 ms of the link for each box, and a box asked for 6 ms at a time. So in a site of four or more, bulk was hardly ever booked. A box now books 20 ms ahead.
Starts and guesses are no longer booked: each box keeps its guesses to its own part of half the link.

| a simulated site of six, with its 200 Mbit/s half used | a far start: p90, p99 | last byte: p50, p99 | notices a second, each box |
| --- | --- | --- | --- |
| at first | 65, 101 | 120, 647 | 17 |
| bulk alone is booked, request by request | 67, 107 | 108, 478 | 0.4 |
| and what is wanted soon gives way for 400 ms | 66, 103 | 106, 454 | 0.2 |
| and every request is told | 56, 74 | 114, 369 | 153 |
| turns | 58, 78 | 125, 347 | 24 |
| **turns, with no giving way, and half of the link for the whole site** | 63, 97 | 127, 521 | 22 |

The 400 ms did not carry over. In one real pair on `weekday`, small misses queued less (9 ms at p90, for 13) and the last byte's p99 fell from 386 to 333, but the p99 wait rose from 36 to 41.
Next ranges probably came late. Then 150 ms was tried, in one pair each against bulk booked request by request:

| before, after | `weekday`, two seeds | `match-night` | `transit` | `rides` |
| --- | --- | --- | --- | --- |
| p99 wait | 41.6, 42.7; 24.1, 25.0 | 25.1, 29.1 | 31.2, 31.1 | 19.5, 18.9 |
| a far miss's mean time in queues | 9.8, 9.6; 8.5, 5.9 | 10.4, 9.7 | 3.7, 4.0 | 1.9, 1.8 |

So it went back to the 100 ms that it had, which was not timed again. **Turns have shown no gain at the p99 wait on real processes.** They stay for the queues, and because prefetches would otherwise fill the link.

### Fewer questions

A read of more than a chunk asked its leads and all three holders what they had. One that is all start now waits for its bytes, and a longer one asks the nearest holder.
On 48 real boxes with 12 warm peers, at 10 reads a second each, `Have` fell from 1.1 a second to 0.2, and relayed calls from 2.8 to 1.0. Bookings fell from 2.1 to 0.3, before turns.
**Requests and chunks stayed at 25 and 32,** so the aim of 60 messages in all is missed. A thin link is asked for one chunk at a time, and a relay repeats each.

That change showed that a start's four chunks were hedged 9 ms apart. They now go together.

## What failed

- **Telling each other the uplink's speed,** in each chunk's tag. In the simulated town it changed nothing.
- **[Opening a connection's window](cheaper-misses-warm.patch) with 150 packets of one byte,** since BBR counts packets. In five pairs of runs the p99 was from 4% better to 18% worse, and noise may hide a gain of 2 ms. It also deceives the kernel.
- **Giving a farther holder its share at once.** A cold connection then held the last byte for 200 to 300 ms.
- **Keeping for good the best speed that any answer implied.** A round trip that was overestimated at start-up left a link of 100 Mbit/s at 350.
- **Blaming publishes for late requests.** Most of those in the first traces were the lab's own probes, which wait for the ledger.

Not explained: on four cores that were too few, with the lab's links 70 to 185 ms late, 48 boxes had a p99 of 7.4 s with an early form of these changes, and two reads timed out. Without them it was 0.8 s.
With cores enough, and on stream links, the two were level. One of three fault tests also failed once at a load average over 200. Its name was not kept, and all three passed twice afterwards, or once for the cut.

## What sets the p99 among 4,000 boxes

A read of more than a start [makes sure of its last bytes](bugs/far-box-sends-a-part.md) before it begins, unless the box has heard two holders in 8 s. Among 4,000 it never has.
So **such a read waits a round trip to the nearest floor copy, even with its start on the box,** unless its site has all of it. That is the price of promise 2, and no prefetch of starts can lower it.
It would take word, every few seconds, of which boxes are running. That was not built.

A far miss there also crosses two relays each way, so each request and each chunk counts as three messages.
