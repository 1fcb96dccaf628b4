# Rot under a running catalogue

A box checks all of `catalog.db` when it starts. While it ran, it checked only the checksum of each row that it read,
and panicked at a bad one. Reading that again showed three holes.

- **The panic didn't stop the box.** The mesh and both HTTP servers recover from panics, so the box carried on, and
  failed at that row for ever.
- **Sound rows can be the wrong rows.** Rot in a page's count hides the last ones, and rot in a pointer leads to another
  page. A hidden record passes for released, and a hidden name for its older version. A snapshot would have taken that
  to other boxes.
- **A page that points up the tree** traps a reader, which holds a lock, until the process runs out of stack or memory.

| option | verdict |
| --- | --- |
| Run the start's check every few minutes. | Only reasoned about. It bounds how long answers are wrong. |
| A checksum for each page. | Only reasoned about. bbolt has no hook for it, so it means reading its trees ourselves. |
| Store each row's successor in the row. | Only reasoned about. A new format, and old rows would still pass. |
| **Keep a print of each two neighbours in memory.** | Chosen. A search is right if it ends between true neighbours. |

The prints are worked out at each flush from the old file and the buffer, before the write, so a flush can't make damage
look sound. They take six bytes a row: 2.4 MB for 200,000 objects. A loop is seen from outside: if the file is found in
use at two pulses in a row, its pages are checked as at a start. Any damage ends the process from a goroutine of its
own.

`go test ./internal/ledger ./internal/ledger/catalog -run XX -bench 'Full|Newest'`, twice each way, on a shared machine:

| with 200,000 records | before | prints in a sorted list (one run, on a busier machine) | prints in a hash table |
| --- | --: | --: | --: |
| a name that isn't cached | 5.5, 4.5 µs | 7.5 µs | 6.1, 5.3 µs |
| reading through all records | 32, 30 ms | 77 ms | 38, 33 ms |
| CPU for a record, at each box | 53, 50 µs | 65 µs | 61, 59 µs |
| a wiped box is ready | 1.7, 1.6 s | 3.0 s | 2.2, 2.2 s |

The last row was because a snapshot that is arriving was surveyed at each of its flushes. It is now surveyed once. That
was found when `TestDisksComeBackAfterTheLogHasForgottenThem` failed: a box took 15 s over its snapshot, and served
versions that were too old meanwhile. The machine had a load average of over 300 on 14 cores, and on a calmer one the
same code took under 2 s, so the survey can have been only a small part of it.

A name that is cached, as most are, costs what it did. The box rebuilds only by stopping and being started again. Doing
it in place would need every reader of the catalogue to cope with its going empty.

## The details, as built in 0.4.0

Checksums keep rot from changing a row, hiding one, or bringing an old one back. A file is damaged if one fails, or if it gives errors for 5 s while its disk works.

| a box meets | and then |
| --- | --- |
| a disk that fails as a whole, at a start | stops, and changes nothing |
| the same while it runs | refuses readers and tries again. After 30 s it stops, and changes nothing |
| a damaged page, while it runs | fetches that page from another box, and goes on. If none gives it, the box stops, and its next start reads every page |
| damage at a start | moves its catalogue and log to `ledger/aside-*`, starts empty, and fetches the pages that no longer match. A folder that can't be listed is first renamed to `*.damaged-*` |

Entries that follow damage or a gap in the log are set aside too, as `*.cut-*` beside it. No box removes either kind: you may, once it has caught up.
If no box has a ledger to give, the box mends its own from whatever is sound, and `tidewater recover` looks there too.
