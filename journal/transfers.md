# A miss under its own lock, and what one message for an answer would cost

## The problem

Every step of every miss took one lock. Placement's and the mesh's locks were taken under it, and each tick scanned all jobs. Among 4,000 boxes, 52% of the goroutines waited for it.
A request could not be called off. And a far read took about 20 messages, where [the design](fetch-machine.md) was meant to be one request and one streamed answer for each hop.

Figures are from six shared cores. A *twin* is two stadiums of eight boxes with the same reads at the same time, each with its own build. Its ratio is the old build's CPU over the new one's.
Which boxes have direct connections differs between the two, and that moves a ratio by up to 5%. *Direct* runs have no relays, and are steadier.

## Where the time went

A calm box with 100 reads a second, by `perf`, before any change. It took 75,700 µs a second, the profiler's own cost included.

| µs a second | |
| --: | --- |
| 15,500 | writing and reading the mesh's connections: the kernel, TLS and copies |
| 12,700 | sleeping and waking |
| 3,400 | reading the cache for other boxes, and hashing what came |
| 1,650 | placement's `Read` and `Offer` |
| **4,000** | **fetching's own code,** of which 800 looked up sources, and 400 were ticks |
| 700 | the read's deadline and its scout |

**The wrong guess was that the machine was the cost.** It is a twentieth of a calm box. A job and an attempt take about 5 µs, beside about 200 for each hop of their chunk, so they were not turned into runs.
What the lock cost was a busy box's throughput, and what a miss costs is its messages, at about 65 µs each before any handler runs.

## Transfers

| option | verdict |
| --- | --- |
| A short path beside the machine, for one chunk from a site-mate | Not built. There would be two ways to verify, merge and fail. |
| Several whole machines, by version | Not built. Each would pace the one uplink by itself. |
| The uplink hands out tickets to transfers that keep their own locks | Not built. A source is chosen when its job's turn comes, so each grant would have to be checked again, and the rules would have changed. |
| **A transfer runs alone, and joins the one machine when it crosses the uplink or is late** | The same code and the same decisions. A step has no pointer to the machine until it has the lock, so a mistake panics in any test. |

A tick takes the transfers that are due from a heap. The oldest request is the head of a list. Hashing, sending, the cache and waiters are outside the machine's lock.
Only sources in the site are looked up until none of those will do. A chunk now goes to the cache before its reader, which did away with two locks that were taken only to wait for that.

| | before | after |
| --- | --- | --- |
| `BenchmarkMissesAtABusyBox`, µs for each miss, two threads | 12.4, 12.2 | 5.6, 6.0 |
| six threads | 12.7, 12.2 | 3.6, 4.3 |
| beside 4,000 reads that wait for the uplink, two threads | 11.9, 10.7 | 7.6, 7.3 |
| the same, six threads | 12.1, 11.9 | 3.1, 2.8 |
| twins, the calm box | | 1.02, **0.96**, 1.03 |
| their p99, ms (the second run's cores were shared with another) | 22.3, 363, 26.4 | **23.6**, 355, **27.6** |
| twins, direct, only reads of 23 KB from site-mates | | 1.02, 1.02 |
| the town at load 1: starts' p99 and last bytes' p99, ms | 59, 486 | 58, 468 |

So a box's misses now scale with its cores, and **a calm box gains about 2%, which the twins can barely show.** The code grew by 700 lines, a fifth.

A crowd of a rewritten object on links of 10 Mbit/s first seemed to be worse. Its p99 was 595, 522 and 911 ms, against 522, 394 and 645 at the same moments.
But two builds that both had the change gave 409 and 662, and two more pairs gave 526 and 694, against 530 and 802. Alone on the cores it was 733 against 390, with other changes too. No cause was found.

## Calling off

A reader who leaves has its chunks called off at the lead, which drops those that wait for the uplink and calls off the rest at the holder. That takes back what still waits for its connection.
The first design forgot the request at once. But the uplink's books must count bytes that are already on their way, and a new request could overtake its call-off.
So a request stays open until a chunk or a refusal comes, and a box that doesn't know the message simply sends the chunk. A hedge that loses is not called off, since lateness should add no message.

## One request

The rest of a read of 370 KB left a millisecond after its start, in a second request, with a timer. Each chunk of a guess had both too.

| the town, load 1 | requests | starts' p99, ms | |
| --- | --: | --: | --- |
| before | 156,600 | 58 | |
| a start leaves 6 ms of room, and not 3 | 156,400 | 59 | No gain, and a test failed. |
| and a version's last 6 ms go together | 134,900 | 59 | Three more tests failed: prefetches passed their share, and a download kept to one thin source. |
| and its last 12 ms | 126,300 | 61 | Five more failed. |
| only a read's rest with its start, and a guess's own chunks | 142,400 | 59 | |

That last rule was kept for reads. Guesses go in bursts of 4.5 ms, whatever their versions, which was timed only on real boxes.

| twins | ratio | requests a second | p99, ms |
| --- | --- | --- | --- |
| far reads of 370 KB, direct | 1.04, 1.08, 1.02 | 17.5 → 11.8, for 6 reads | 38.8 → 37.7, 47.3 → 47.6, 40.3 → 36.6 |
| the cold start, from 5 to 15 s, direct | 1.07, 1.02, 1.04 | 132 → 108 | 28.6 → 28.2, 27.5 → 27.1, 27.8 → 27.9 |
| the same, with relays | 1.04, 1.07 | 145 → 122 | 36.7 → **39.1**, 33.0 → **33.6** |

## One message for an answer: built, and not kept

In [a prototype](transfers-one-message.patch) a request says that its answer may be one message, and the mesh sends that as one frame. It copies the chunks once more than it need. Each row is one twin.

| | messages a second | ratio | wait, ms |
| --- | --- | --: | --- |
| far reads of 370 KB, direct | 64 → 33 | 1.16 | **24.5 → 31.9** at the median |
| the same, if the start still goes chunk by chunk | 64 → 58 | 1.02 | 25.1 → 24.9 |
| the calm box, with relays | 203 → 181 | 1.00 | **23.6 → 27.0** at the p99 |

A far read is then four messages. But the lead can pass on nothing until it has all, and nor can a relay, so each hop adds the whole answer's time on a link of 500 Mbit/s.
The p99 is made of just those reads. **The chunks are the stream,** and a frame of 64 KiB is already mostly bytes.

## What stands in the way

| aim | now | why |
| --- | --- | --- |
| a far read in 6 messages | 2 requests, and 7 notices on each of two hops, for 370 KB; relays repeat them | Fewer cost 7 ms, as above. |
| a far read in 2,500 µs | about 3,800, direct, an idle box's upkeep included | One message for the answer still took 3,300. The bytes are received, opened and hashed twice, sealed once, sent twice, and written. |
| a read from a site-mate in 450 µs | 650 to 700 for all that the two boxes do | Fetching's own code is 6% of that. Two messages and three wake-ups are two fifths, and the front door a quarter. |
| half the cold start's cost | 0.95 by these changes | Fetching's own code is 7% of it. A box brings in 85 chunks a second for about 20 far reads, so most are guesses. |
| the p99 | unchanged | A far start waits about 10 ms beyond its round trip, of which 2 are the hop to the lead, 4 the wire, and 1 each passing on. Only fewer hops or fewer far reads would lower it. |

Two smaller things were weighed, and not built.

- **The question before a long read.** It is two to ten messages, and by a profile about a tenth of a relayed far read's cost. A chunk could say that it came from a floor copy. But when it did not, the question would be a round trip late.
- **A scout that allocates nothing until it sets out.** It is 0.3% of a calm box.
