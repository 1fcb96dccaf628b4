# What a restart and a heal cost a real box

The run of 1,000 boxes (`fc51d8c`, in [SCALE.md](../docs/SCALE.md)) missed three aims. The live p99 was 2.7 s after the heal, and a
version took 12.1 s to be visible. It was 1.6 s while killed boxes came back. And the largest box had 185 MB.

## The heal: held reads passed for a flood

My guess was that catching up was slow. It was not: in the profiles, applying 75 s of entries took a box 0.35 s of CPU, and some
boxes of the slowest site answered with the new version 5 s after the heal, while their site-mates took 12.

The counters told more. Each of the 85 boxes that had been cut off shed about as many reads as it had connections, 280 at the least.
The 13 whose probes waited for over 5 s had all shed 1,200 or more. Admission asks how long a request lay in its socket, and that was
worked out when it asked. A read that had been held through the cut, for a name that the box didn't know yet, first reached admission
20 s later. So 400 reads each reported 20 s in a socket. That is the sign of a lasting overload, and the box began to shed. A patient
read that was shed backed off, at last for up to 6 s. A start did the same, with the requests that came while the catalogue was opened.

The time now ends when the request is read, and begins no sooner than the port is first served. The simulation could not have shown
this: it works that time out by itself, and rightly.

## The restart

The port opens before the catalogue does, so riders wait in the kernel's queue. I left that. A machine's boxes are whole sites, and a client
that all of them refuse gives up: a wait would become a failure. Nor does a box answer before it has the entries that it has heard of.

| what, with 200,000 records and 4,000 boxes | was | is |
| --- | --: | --: |
| opening the ledger, with two minutes to replay | 605, 748, 686 ms | 386, 453, 498 ms |
| its garbage | 301 MB | 131 MB |
| the most that there is to replay, at 50 publishes a second | 8 MB | about 3 MB |
| applying 75 s of entries | 225, 174, 205 ms | 124, 129, 141 ms |
| going through the catalogue for placement | 1,768, 1,526, 1,460 ms | 93, 81, 62 ms, and the records that the box leads |
| flushing two minutes of entries | 339, 345, 301 ms | **679, 608, 634 ms** |
| the live heap's growth in that flush | 75 MB | 38 MB |

    go test ./internal/ledger/replica -run xxx -bench Busy -benchtime 5x -cpu 1

- **A start read the file three times:** for its shape, for its rows, with a search for each, and for their links. One walk does all three. In place of the
  searches it checks that each branch's key lies between the rows on its two sides. Of 18,000 flipped bits, 11,963 had the file set aside, and the rest changed no row.
- **Each new holder cost five searches** of the table of boxes, which is in memory anyway.
- **Placement read every record** after each start, at 64 for each read, to find those that this box leads. That needs only the names.
  The first half minute of a run paid for it too.
- **The check for a trapped reader** took many short reads for one long one, and then read the whole file, on a box that was busy catching up.

## Memory: it was the flush

bbolt holds each page that a transaction changes twice over, and new names and holders are scattered over thousands of pages. The heap profile
of a box in mid-flush had tens of MB there. Every box flushed at 4 to 8 MB of changes, so the median box's peak was 140 MB. Catching up took many boxes over that
line at the heal, when they also held 400 reads.

A flush now falls due at 1.5 MB, waits 10 to 30 s, and is split between edits into transactions of about 2.5 MB at most. The price is in
the table: each transaction reads the whole file first, which comes to a quarter of a percent of a core more. A bulk load is flushed in one, at 10 MB.
Splitting by key would write each page once and need less memory still. I didn't build it: the file would be half-written between transactions, and would need a redo log.

## On real processes

There were 24 boxes, with 100 reads a second each and 50 publishes. Six shared two cores, and had 190,000 rows of padding in both of their
catalogues' large tables. They were killed for 10 s, and later cut off for 48 s. These are the waits at those six, in three alternated pairs of runs
on a busy machine. Such boxes are 5% and 8% of a large network, so their 80th and 88th percentiles are its 99th. No promise was broken.

| | before | after |
| --- | --: | --: |
| the 5 s after the start: 80th percentile, ms | 934, 952, 1,400 | 89, 93, 257 |
| share over 150 ms | 35, 36, 52% | 17, 18, 22% |
| the 5 s after the heal: 88th percentile, ms | 1,601, 1,245, 1,813 | 205, 268, 293 |
| the longest wait | 2,981, 2,769, 3,209 | 1,779, 1,706, 1,766 |
| reads shed by a box | 498 to 985 | 0 |
| the largest box, MB | 182, 245, 191 | 110, 110, 109 |

That network is too small to have a large one's 250 handshakes at a start, or 170 at a heal.

## What is left

- A start still costs several tenths of a second of CPU before the first answer. Sixteen at once on eight cores may well miss 150 ms.
- **A held read keeps 32 KB of stack.** In a later run of 400 boxes (`9f4d3db`) the median box's peak was 106 MB. But one box in a site of two held 1,500 reads
  through the cut, and reached 166 MB, and its site-mate 157. The next had 127. A smaller stack would grow again at the heal. Such reads would have to wait without a goroutine.
- Among 4,000 boxes a new roster costs 0.3 ms, a plan of connections 1.3 ms, and the copysets 18 ms. A box worked the last out at each pass
  of balancing, with nothing to give away, and no longer does.
