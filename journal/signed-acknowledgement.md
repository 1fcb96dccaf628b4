# A write is acknowledged once a signed head is synced on three boxes

**Problem.** An entry counted as saved when three seats had it in Raft's log. Nothing in such a log shows that an entry was committed, so a recovery could use only its own box's.
One by the guide turned 33 acknowledged publishes into 404s, though living voters had them. And orders waited for no other box at all: a lone voter in a cut acknowledged `bucket --private`, and lost it with its disk.

**Decision.** Every write but an enrolment or an announcement waits until three replicas in two sites have synced a signed head that covers it.
So Raft's tail was never acknowledged, and a recovery needs only the longest signed history in reach.

## The fewest hops

No box can sign before the commit, which takes a round trip from the leader. A third box then needs one hop to hear of it, one sync, and one hop to say so. That is the least, and a quiet ledger takes it:

- The leader's receipt comes after its own sync, and the writer's box syncs before it reads the result. So they are two of the three, unless they are one box.
- Raft tells each voter of the commit at once, and each signs the head itself. So no head need be sent.
- The writer's box asks the nearest voters about the *next* entry while it proposes. Their word travels beside the receipt, and not after it.

In a busy ledger the next entry is another's. The box then asks again when its own arrives, once for the whole batch, which costs a round trip to its nearest voter.

| option | |
| --- | --- |
| Ask the version's holders, as was done when the voters were too few. | Tried. The median went from 107–187 ms to 104–268 ms, by box, and the holders' polls lost their batches. It is still the way when the voters are too few. |
| Have the leader gather the word, and then give the receipt. | Not built. It is a hop more for every box but the leader. |
| Ask only after the receipt. | Not built. It is up to a hop more. |
| Have voters push each head to every box that writes. | Not built. It saves the busy case its question, but is a second mechanism beside the one that the fallback needs. |

An answer names a position and its tenure. A position alone would have counted a box that was further on in another history.

## What it cost

Ten real boxes in five sites (`tidewater dev`, 5 to 80 ms apart), with versions of 1,000 bytes, on three cores of a machine that was busy with other work. `1134512f` and that build with only this change
and [the wait for every sync](bugs/power-cut-in-a-cut-forgets-five-seconds.md) ran alternately, three times each. Quiet is 200 publishes, one at a time, at each box in turn. Busy is 100 writers for 8 s.
Bytes are all that the boxes sent each other, before framing, less what they send when idle.

| | before | after |
| --- | --- | --- |
| quiet: p50, ms | 115, 114, 112 | 119, 117, 119 |
| quiet: p99, ms | 198, 198, 195 | 208, 197, 200 |
| quiet: p50 at the leader, ms | 110, 109, 108 | 129, 129, 128 |
| quiet: bytes a publish | 6,332, 6,363, 6,287 | 6,392, 6,382, 6,378 |
| busy: publishes a second | 361, 407, 380 | 379, 380, 254 |
| busy: p50, ms | 260, 234, 245 | 254, 253, 387 |
| busy: p99, ms | 589, 458, 537 | 441, 440, 682 |
| busy: bytes a publish | 5,430, 5,533, 5,528 | 5,563, 5,557, 5,709 |

So a publish costs about 5 ms and 60 bytes more, and 20 ms at the leader, which needs two other boxes' word. There is no new sync. The third busy run was much worse than its pair. The machine's load may explain it, but that was not shown.

## A slow disk

Raft now applies on another goroutine, so a sync can be waited for without costing a heartbeat. But a leader whose replica hung had lost its office only because its heartbeats stopped.
Falling silent after any 3 s would [stop a ledger whose disks are all slow](bugs/slow-disks-stop-the-ledger.md). So each voter reports its position, if its own syncs are prompt, and the leader falls silent once a majority are ahead of it.
