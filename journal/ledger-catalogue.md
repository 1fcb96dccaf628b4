# The catalogue: 200,000 records on every box

## The problem

Every box applies every publish. Loading a catalogue through 150 boxes that share one disk multiplies each byte written,
and each fsync, by 150. Meanwhile every read asks for a name's newest record, and must not wait for any of that.

## Options

| option | verdict |
| --- | --- |
| Everything in memory. | Reasoned: 200,000 records of about 200 bytes encoded, and the collector's headroom, is over the 60 MB that we allow. |
| A bbolt transaction for each batch. | Reasoned: two fsyncs a batch on every box, and a 4 KB page of the name index for each record. |
| An LSM tree (Pebble). | Reasoned: it writes less, but brings background work and a large dependency to a box that should idle for nothing. |
| **An append-only log, and bbolt behind a write buffer.** | Chosen. |

The log gets one `write` a batch, and at first had no fsync, [which was a bug](bugs/power-cut-in-a-cut-forgets-five-seconds.md). The
buffer is a B-tree in memory, which reads merge with the file. It is flushed in the background, and seldom, because
names arrive in no order, and any flush rewrites most of their index.

`GOMAXPROCS=8 go test ./internal/ledger -run XXX -bench Full -benchtime 1x`: ten boxes in one process, 1,024 clients,
20 ms between sites, a real disk, a stand-in for signatures. One run each, on a very busy machine:

| flush at | commits/s | written by each box | CPU for each record on each box | live heap of each box at the end | wiped box ready in |
| --- | --- | --- | --- | --- | --- |
| 1 MB | 10,200 | 652 MB | 58 µs | 49 MB | 1.7 s |
| **8 MB** | 11,600 | 211 MB | 45 µs | 12 MB | 1.8 s |

We expected the smaller buffer to save memory, and in that run it didn't. The likely cause is that flushes fell behind
on the busy disk, and the buffer grew meanwhile. Nothing holds applying back for a slow disk: a stale box seemed worse
than a fat one. The file ended at 85 MB. The wiped box's link had no cap.

## The hot path

`Newest` looks first in a set-associative cache of 16,384 decoded records, which takes no lock.
`go test ./internal/ledger/catalog -run XXX -bench Newest`: 39 ns for a hit, with no allocation, and 6 µs for a miss.
bbolt's mapping starts at 1 GB of address space, since growing it would stop every reader.

## Tickets, and no index of uploads

A holder of staged bytes must learn whether they were committed, perhaps days later. An index by upload ID would answer
that, but IDs are random, so it would be a second index that every flush rewrites. Instead:

- Results are kept by (last tick, ID), only until that tick. They are what makes a request take effect once. Refusals
  are kept too: without that, a duplicate of a publish that got 412 could succeed later, after its client was told that
  it never would.
- After that the ticket's starting position bounds a scan of the records. It is rare, and takes 37 ms over all 200,000.

Ticks are entries, so expiry needs no clock. They cost every box one small entry each 10 s.

## "Absent" is dangerous

A record that is missing at or below the box's position means "released", and its floor copies get deleted. So a failure
must never look like absence. bbolt has no checksums on its data, so each row has its own, and a bad one stops the box
and sets the file aside. The first draft closed the file when `Run` ended, while custody might still be asking. Now
closing is a separate, last step, and a closed catalogue is at position zero.

## A page that points at itself

The check at a start walked the file with bbolt's own cursors, and required rows to ascend, so that a loop would show.
But a branch whose *first* child is the branch itself never yields a row: the cursor goes down for ever, growing its
stack. One flipped bit can do that. A timeout is no cure, since the goroutine can't be stopped and would fill the
memory, and a child process seemed a lot for a start. So the box now reads the pages itself first, and gives each to one
owner at most: the tree or the free list. That bounds the work by the file's size, and also catches a rotten free list,
which would have had bbolt write over live rows later. The price is a hundred lines that know bbolt's page layout.
`TestASoundFileIsKeptWhateverItHasBeenThrough` would show if that changed, and
`TestAPageThatPointsAtItselfIsFoundAtOnce` hung before.
