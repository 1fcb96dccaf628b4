# The ledger's news in batches

## The problem

Among 400 boxes with no readers, 50 publishes a second cost each box 5.2% of a core, against 1.2% idle. Applying an
entry takes about 20 µs, which is 0.1%. The rest was the way that entries came: up to 40 polls a second, each with a
wake-up, two messages, a signature and two writes, and a notice from each of two backup parents every 150 ms.

## Options

Only the last was built.

| option | |
| --- | --- |
| The leader commits in batches. | The publisher's own acknowledgement would wait. |
| Every box waits a fixed time between polls. | The waits add up over five hops, a quiet network pays them too, and lease renewals wait with the entries. |
| Entries ride on the lease renewal, once a second. | That saves one message in two of those left, and doubles the delay to live video. |
| **A poll says how long its answer may gather, by the rate that the box has seen.** | Chosen. |

The wait is at the parent, so a renewal can cut it short. Only a voter's children ask for all of it. Whoever needs an
entry now interrupts the box's poll and sends an eager one, and a parent that holds an eager poll does the same. A
demand that released all of a parent's children would be simpler, but among 4,000 boxes someone is always waiting.

## Measurements

`tidewater dev --sites 6 --boxes 6 --trusted 1 --empty`, with one thread for each box, on four cores of a busy machine.
The figures are the means of the 30 ordinary boxes, from the kernel's `schedstat`, in three alternating runs of 15 s.
Writes come at random, about 50 a second, at the six trusted boxes. "Before" is eae78ba, and "now" has that day's other
changes too.

| | before | now |
| --- | --- | --- |
| idle, % of a core | 0.18, 0.20, 0.20 | 0.18, 0.18, 0.17 |
| deletions, % of a core | 2.45, 2.43, 2.30 | 0.53, 0.50, 0.45 |
| ... times run a second | 463, 502, 508 | 93, 92, 93 |
| publishes of 2 KB, % of a core | 3.03, 3.13, 3.07 | 1.39, 1.36, 1.13 |
| ... acknowledged, median ms | 106, 105, 105 | 104, 104, 103 |
| ... slowest of 8 to be visible at all 30, ms | 158, 139, 152 | 641, 592, 465 |

A deletion has no bytes, so that row is the ledger and all that watches it: **0.21** of what it was. With publishes it
is **0.42,** since each of 36 boxes also stages four copies a second, eleven times its share among 400. This has not
been measured on 400 boxes, where an idle box costs more.

In simulated time (`go test ./internal/ledger -run 'Busy|ForABatch' -v`) a box two hops from a voter polls 2.4 times a
second, and whoever waits for an entry has it within 120 ms.

The price: under load, a paused relay costs its children 0.55 to 1.03 s, where it cost 0.2 s, since the backup parents'
notices are spaced like the batches.

## What was left: the flush

Those catalogues were small. With 200,000 records, two busy minutes cost a box half a second more, mostly in the flush,
which reads every row to look for rot. An idle box paid for that too, every two minutes, to save a dozen ticks.

`go test ./internal/ledger/catalog -run xxx -bench TwoBusy -benchtime 8x -cpu 1`, alternating:

| | before | now |
| --- | --- | --- |
| ms | 706, 549, 498 | 377, 496, 390 |
| of which the flush | 522, 372, 356 | 253, 288, 254 |
| MB allocated | 139, 141, 139 | 96, 94, 94 |

The survey no longer copies each key or works out its checksum twice. And a timed flush is skipped until about a
sixteenth of the catalogue has changed, for an hour at most, which that benchmark doesn't show. Rot in a row that nobody
reads may therefore lie for an hour. It is still found before it is served or copied.

Most of the allocation that remains is bbolt's, rewriting the index of names.
