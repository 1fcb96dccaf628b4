# A starved box

**The bounds that this describes were [taken back](#taken-back), and are kept as [a patch](a-starved-box.patch).** The changes under "Publishes" stay. [Pools and turns](pools.md) came later.

## The problem

[Among 2,000 boxes](inheriting-a-wait.md#what-2000-boxes-then-showed) some starved sites failed most of their reads, and others none. Among 400 at the full rate, boxes on robbed machines
used as much CPU as when calm, served a quarter as much, and grew from 165 MB to over 500. Interim answers were 23% of one's profile.

**The trial.** 24 real boxes play `generate target --boxes 24 --rate 2400 --objects 4000 --publishers 3 --publishes 50 --shrink 4 --trim`, with no other fault and `GOMAXPROCS=2`.
From 15 to 50 s three sites of two boxes share one core with busy loops. Each had used 9% of a core. With 36 loops it gets 5.5%, and the old build failed nothing. With 45 it gets 4%, and tipped.
Every figure is one run on a crowded machine, and a site near its limit tips by chance.

## The loops

A tipped box had 1,500 goroutines and 2,700 connections, and its gate had refused nothing.

| lateness made | now |
| --- | --- |
| Reads under way without bound. Under 100 misses a second the gate let all in, and the port's line kept what it saw under that. A lag of 1 s passed for a pause, which allows 8,192. | A box whose mean lag is over 100 ms is *starved*. It has 64 places and a queue of 64, and holds nothing that it has shed. |
| Reads that waited for the ledger, outside the gate. Each woke at every entry and four times a second, and took the fetcher's lock. | They take places too, as do searches, and wake less often as the lag grows. |
| Silence, so each client asked the next box too, on a new connection. | The first interim answer goes after 100 ms. They go on while retries show that the site-mates are no better. A miss that has lain for 1 s is refused. |
| Searches beside every fetch that took 2 s by the wall clock: 38 questions a second. | That is 2 s of listening. |
| A "pause", which ends the lease, whenever one timer was 1 s late. Every hit then waited for the ledger. | Reads keep the pulse too. |
| Entries pulled twice, from a backup parent or by the prober, and proofs asked for twice. | Each allows for four of the box's own lags, up to 2 s. |

Standing orders were 7% of a tipped box, and placement's review 5%. A starved box now leaves its trees, and reviews an eighth as often. The changes were not timed apart.

## What was tried

With 55 loops, which leave 3.5% of a core. The shares are of the reads at those sites in the 35 s.

| | served | within 3 s | |
| --- | --: | --: | --- |
| places for all that waits, 64, with the old queue of 512 | 51%, 61% | 21%, 40% | Four seconds in a queue is far too long: the clients' retries have doubled the load by then. |
| and the ledger's, the lease's and the orders' changes; 24 to 64 places | 74% | 64% | |
| 80 or 160 places, and early interim answers | 80% | 31% | The queue stood in the port's line, and only the end of the trial saved those reads. |
| 32 or 48 places, and misses refused that have lain for 0.4 or 0.7 s | 75% | 64% | The eager site did worse. A refusal costs nearly what a hit does, and brings a retry. |
| **64 places and 1 s, as built** | 61% | 39% | The boxes had used 10% when calm, and not 8%. |
| and no rationing of the intake, with larger batches of newcomers at two sites | 35% | 31% | A wrong guess. The boxes lost the ledger, and then refused everything. |

| with 45 loops | served | within 3 s | a failure's mean wait | the worst 5 s: stale answers, median wait | failed in the 5 s after |
| --- | --: | --: | --: | --- | --: |
| before | 59% | 21% | 9.0 s | 48%, 23 s | 16 to 23% |
| after | 88% | 82% | 2.5 s | 0, 3 s | 0 to 1% |
| again, with the rule of 60 below | 96% | 94% | 1.9 s | 0, 1.4 s | 0 |

**At ten reads a second, refusing made things worse.** Eight boxes had 1.8% of a core, and one was a publisher. The old build failed 2% in its worst 5 s, and 64 places 56%: the places went to retries,
and a retry's "later" ends a read whose first try was about to be answered. So under 16 first tries a second there are 160 places, and no read is refused for having lain.
As built, no read failed at those boxes, and the busiest site's worst median was 1.1 s, where it had been 6.8.
The same goes for a box that gets under 60 requests a second, hits and retries included. That was added because an independent check found two tests of 50 a second loosened to 10. They have 50 again.

**With about a third of the CPU that it needs a box still tips.** Its lag nears a second, a lease takes a dozen such turns to renew, and accepting and refusing the retries is most of what it can do.

## Publishes

The guess was right in simulation: a publisher with no room asked one trusted holder at a time, and waited 8 s for one that was 8 s late. A starved box answers pings, and can't say that it is late until it has read the request.
Now the next is asked after four round trips and 250 ms, for the room and for the copy, and the loser is asked last for 20 s. It was not tried on real boxes, whose publishers here had room.

Floor copies now avoid a box that says that it is late, and one that does is gone round even if no other far holder has finished. Healthy publishers' p99 in the trial was 0.9 to 2.8 s, and 2.3 s before, so **no gain is shown.**

## After a heal

Four of the trial's sites were cut off for 42 s. They had the news within 3 s, so **the 10 s seen among 2,000 boxes did not show,** and neither attempt was kept.

| | stale answers in each of the first three seconds | their p95, ms |
| --- | --- | --- |
| as it is | 93, 51, 11% | 1,679, 796, 252 |
| the window of entries opens several steps at once | 82, 17, 0% | 1,324, 501, 126 |
| and nothing is guessed while the box catches up | 73, 30, 0% | 1,922, 1,183, 800 |

The first failed `TestABoxCatchesUpOverALinkThatIsTooThinForFullAnswers`, probably because the window opens too far again after each narrowing.

## Taken back

With the bounds, the fault check's `TestOverloadCostsOnlyTimeOrRefusals/site` failed on its closing seed. It offers eight times a site's capacity, and asks for half of that capacity as goodput.
Three builds then ran it side by side, twice, on five or six cores each.

| | goodput over capacity | |
| --- | --- | --- |
| `c0e78658`, with the bounds | 0.47, 0.46 | failed both times, as it had with 0.40 |
| the same, with `Trickle` back at 100 | 0.51, 0.48 | failed once, so that wrong guess is not the whole cause |
| without the bounds | 0.51, 0.51 | passed both times, narrowly |

Three weaker signs pointed the same way. Starved sites did worse [among 4,000](where-the-time-goes.md#the-fifth-table-4000-boxes-of-b9c5dd83-with-few-readers) than they had among 2,000 without the bounds.
`TestRefusingDoesNotKeepABoxFromTheLedger` failed one run of four with them, and none of three without. And a stalled stadium of 40 boxes once did not come back, on crowded cores. On quieter ones it did, with either build.
They had also weakened a promise, by shedding from 60 reads a second and not 100.

**Taking them back loses their gain at a box that is short of CPU at its full load:** 59% of reads served, where they gave 88 to 96%. The large runs of `b9c5dd83`, `86e73020` and `c0e78658` all had them,
and so did the closing check. No large run has been made without them since `c1f9dc90`. To bring them back, first find what a refusal costs with them.
