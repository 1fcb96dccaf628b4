# The cost of a message

**Problem.** A box at 100 reads a second sends 266 messages. Sending and receiving them, handlers apart, was 21% of its CPU, and looking up links 2% (14% and 2% on rented machines).
The aim was to bring a hop to its roofline, as part of halving a read from a site-mate.

**Result: a hop costs what it did.** It is 1.6 to 2.2 times the least that Go needs, and the distance has no large part. What was kept takes locks off the path, paces pings, and helps large sites.
None of that shows in a calm site of eight.

## One ask and its answer

Counts are for every box on the way: two, or four if it is relayed. Calls are by `strace`, and allocations by `go test -bench AskAndAnswer ./internal/transport/mesh`. The rest is by the code.

| | 2 KB | 23 KB | 370 KB | relayed: 2 KB | 23 KB | 370 KB |
| --- | --: | --: | --: | --: | --: | --: |
| messages | 2 | 2 | 7 | 6 | 6 | 21 |
| writes | 2 | 2 | 7 | 6 | 6 | 17 |
| reads, and those that find nothing | 4, 2 | 5, 2 | 15, 2 | 12, 6 | 15, 6 | 35, 5 |
| TLS records | 2 | 3 | 29 | 6 | 9 | 87 |
| hand-overs between goroutines, at most | 4 | 4 | 9 | 12 | 12 | 37 |
| allocations | 15 | 15 | 43 | 63 | 63 | 177 |

On each hop a byte is copied three times in Go and twice in the kernel, and is sealed and opened once. A near hop sets no timer. A box wakes once for each message that comes alone.

## The roofline, and each option alone

Flat out, 23 KB takes 26 µs at both ends together. A box meets each message with cold caches, so [this benchmark](cost-of-a-message-cold.patch) walks 8 MB before each ask.
All builds ran at once on one core, with one thread. Figures are µs, the median of 15 runs. Runs differed by a third either way with the machine's load, but the builds of one run shared that.
Nothing sleeps in it, so it leaves out the wake-ups.

| | 2 KB | 23 KB | 370 KB | relayed: 2 KB | 23 KB | 370 KB |
| --- | --: | --: | --: | --: | --: | --: |
| two bare sockets | 24 | 30 | 103 | | | |
| **the roofline: those, and AES-GCM** | **29** | **46** | **276** | 87 | 138 | 828 |
| before | 63 | 87 | 438 | 141 | 188 | 1,239 |
| ways found with no lock (kept) | 63 | 85 | 449 | 142 | 192 | 1,237 |
| and the sender writes for itself | 60 | 83 | 453 | 140 | 182 | 1,218 |
| or chunks are taken on the connection's reader | 62 | 82 | 424 | 129 | 186 | 1,150 |
| or our own TLS records | 58 | 77 | 389 | 132 | 166 | 1,048 |

The relayed roofline is three times the direct one. In a box a hop costs about half as much again as here, since waking the other end is half of a write.

- **Writing on the sender's goroutine** saves 0 to 5%. It would seal under the sender's locks, and small messages that are sent together would no longer share a write, which costs ten times the hand-over. Not kept.
- **Taking chunks on the reader** saves 1 to 9% of a hop, or about 1% of a box. That is the price of the ledger's messages waiting behind no reader's. A box's parent may be any peer, so no connection is known to carry none. Not kept.
- **[Our own TLS records](cost-of-a-message-records.patch).** `crypto/tls` makes the handshake and gives up its keys. Records are then sealed and opened in pooled buffers, with one copy fewer on each side, and the same bytes on the wire.
  In twins a box took 0.98, 0.95 and 0.97 of its CPU, and by the profile 0.98. A connection that has carried a chunk takes 15 KB, and not 60, which is 8 MB of a box.
  It passed the mesh's tests, and talked with boxes that use `crypto/tls`. **Not kept:** it is 400 lines of hand-kept security code, which a library has, for a fiftieth.
- **The read that finds nothing** is at most 0.3% of a box, since it runs warm. To skip it safely, all of TLS would have to run inside the runtime's callback. Not built.
- **One write for a whole answer** would save five calls of the kernel's 103 µs, which go by the byte. An urgent message would wait behind all of it. Not built.
- **Fewer allocations** could save 2 to 4 µs of the 63. After the kernel, no function has over 1 µs. Not built.

**My wrong guess** was that the layers above the socket cost 6% of a box, from adding up their lines in a profile. Most of that was cache misses, which moved to whatever touched the bytes next.

## What was kept

**No shared lock.** `Link`, a box's own lag and a relayed notice's way now read a table of connections that is replaced and never changed. They had taken the lock under which the mesh makes its plan.
A connection's opening or closing copies that table. Twins gave the old build 1.01, 0.98 and 1.02 of the new one's CPU: **no gain.** With one thread the lock was never contended, and `Link` costs its cache misses.
What it does for a large box with many threads was not measured.

**Trials that find nothing are paced.** In a site of 12 and one of 4, every box was stopped at random for a quarter of the time, in spells of about 30 ms. Each late answer then began a trial. These are single runs.

| a trial is begun | pings a second | p99, ms | |
| --- | --: | --: | --- |
| for each late answer | 19 | 145 | |
| a second after each fruitless probe, or at once if the box averages 50 ms late | 4 | 137 | A steady delay of just under 50 ms was found too late for a test. |
| or if it averages 20 ms | 20 | 142 | One long answer makes that average. |
| **or if it averages 50 ms, or three answers in a row were late** | **6** | 131 | |

A box that is only now and then late, by under 50 ms on average, may wait up to 10 s for its turn in such a site. One that invites a trial waits for none.

**Leads.** Each read hashed every site-mate's name three times. Among 136 the two look-ups of a read took 7.0 µs, and now take 2.3 (`-bench Stadium ./internal/placement/scent`).
In a site of 60 at 40 reads a second each, they fell from 1.25% of a box to 0.8%, in one profile of each.

## What stands in the way

- **A read from a site-mate** has about 130 µs of transport at its two ends, and two wake-ups. All the options above together would take 20 off. The rest must come from fewer hops, and from the code above the mesh.
- **A far read** of 370 KB costs 1,240 µs over three hops, of which two thirds is the roofline, and most of that AES-GCM. Go's runs at about 4 GB a second, and doesn't use this processor's wide instructions.
  Only fewer hops would halve it. A connection of the reader's own would cost a handshake, and two more round trips.
- **Relayed probes are outside the budget.** Among 400 simulated boxes with a fifth starved, they were nine tenths of the 1.1 relayed calls' messages that a box sent each second, beside 2.6 asks.
  A late box has one at a time from each asker. They are how a far box becomes a suspect, and how a cut is found, so they were left.
  In that run a starved box also sent 15 standings a second, and 35 just afterwards: it tells every peer of each change.
