# Lateness stays where it is

**Problem.** Among 4,000 boxes, those that were short of CPU took their sites and the leader with them. Seven scripts then showed the ways on one machine.
Each figure here is one run of such a script, on three cores of a machine whose other cores were busy.

## Far reads

Thirteen sites of 30 have 40% of their CPU. The figures are the share of reads that took over 1 s, of those whose whole floor is there.
"Small" is up to 150 KB. In "large", a quarter of the names have 600 KB.

| variant | small | large | |
| --- | --: | --: | --- |
| before | 76% | | |
| Hedge to a trusted holder once all three have been asked. | 9% | | A read of 6 MB from mute holders took up to 75 s, and not 2: the hedge hid the failure from the search, so each chunk found out again. |
| Only for versions of four chunks, or after a holder has turned the request back. | | 24% | |
| For all, and at once if the best holder left has been overtaken. | | 20% | The 6 MB still took 17 s at a box whose lead had made the hedge. |
| And the version's other chunks give up those holders, and all hedges of a job that wins are given back. | | 32% | A wrong guess: the budget was never spent. |
| And a hedge that is turned back is followed by the next at once, and no guess insists. | | 8% | A trace showed both. Reads had joined guesses that were pressed on a late box, and hedges were a second apart. |
| **The same, but silence counts only for a version of one piece.** | 6% | 10% | Telling the trusted holder's own readers had only moved the 6 MB's wait to its site-mate. |

A search for each such read was not built. It asks twelve trusted boxes, which among 4,000 would be about 50,000 questions a second.

## Late site-mates

Some of a site's 18 boxes have 35% of their CPU. The figures are for the misses of the others.

| | six starved: over 1 s, p99 | a well box's CPU, of its calm |
| --- | --- | --- |
| before | 12.5%, 5,860 ms | 1.6 |
| **A box whose own lag is 50 ms at five looks stands aside, if a quarter of its site has under 10 ms.** | none, 13 ms | 1.2 |

| option, not built | why not |
| --- | --- |
| Stand aside whatever the site-mates' state. | A site that is all overloaded would have no leads, and fetch each chunk once for each box. If one box were well by chance, it would get every role. |
| Pass a lead over on one word that it is late, as a far holder is. | That word lasts a hundred times the lag. One pause of 50 ms would move a share of the cache for 5 s. |
| A free hedge of a late lead. | Every miss would first wait half a second, and the lead would still be sent the work. |

Where under a quarter are well, nobody stands aside, but the well boxes pass the late ones over for their own misses.

## The connection's reader

Readers' notices now wait in a line of their own for each connection, and the ledger's are taken at once. A goroutine for each chunk was not built: thousands would meet at the fetcher's lock.
Its cost is within the noise. Six boxes took 2,000 reads a second, of which 84% missed. In three runs of each, alternately, a read took 459, 462 and 450 µs of CPU before, and 437, 420 and 490 after.
The ledger's messages have their own allowance of handlers, and those of up to 16 KB pass readers' chunks in the sender's queue.

Watchers that share a lock with readers are told from one queue of 4,096 changes. If that fills, the ledger does wait: to drop a change could leave an erased copy on the disk.
Custody's watchers stay inside `apply`, since deletions rest on their order.

## The lead

The leader has readers, and its CPU is cut by steps. Before, publishes elsewhere took over 0.5 s for 18 s or more, and the lead moved only if the box stalled altogether. Now that is 8 s, most of it
the 5 s of slow commits and the 2 s of a rehearsal. The parts were not timed apart, but publishes still took 2 s until the lead moved: a goroutine that is ready waits behind every reader's, whatever its lock.

| option | verdict |
| --- | --- |
| Keep ten minutes between moves, but not for a leader that is busy. | Not built. Any other cause of slowness would still have had to wait. |
| A short rest between moves. | Not built. Where the role itself is too much, as [among 4,000 boxes](handing-over.md#the-verdict-was-the-wrong-measure), the lead would move for ever. |
| Move only for the leader's own lag. | Not built. A leader on a bad cable would still make every publish take a second. |
| **A voter remembers for ten minutes the commits for which it gave the lead up, and is no heir unless the leader's take twice as long.** | Built. It needs no word in the heartbeats, and a bad heir can hand back. |

A commit's time is the median of five, so that one pause moves nothing.

## Repair on a full link

Bulk used to pass background frames for as long as it kept coming, so a publisher under load sent a holder no repair. One is now promoted for each eight times its size.
That was found by reading, and only a test of the queue shows it. It is a share of one connection: between connections, TCP shares the link already.

## A site's flood

The fault check offers a starved site eight times its capacity, and asks for half of that capacity as goodput. The build before these changes and one with them ran alternately.
The second also had the first bounds on read-ahead and on the disk.

| cores | before | after |
| --- | --- | --- |
| three | 0.77, 1.05, 0.93 | 1.48, 1.21, 1.58 |
| six | 0.57, 0.57 | **0.47**, 0.82, 1.24 |

The 0.47 was the first run, and fails the test. It was not traced. In it, as in both of the old build's on six cores, the load's own program fell behind.
Capacity was 424 to 522 reads a second before, and 377 to 490 after, so a core that is saturated may do a tenth less.
