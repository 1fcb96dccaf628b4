# One rule for deleting trash

## The problem

Seven bugs in a row had trash files deleted for room that was never used: for an upload that was refused, aborted or still open, or for a shortage that passed.
Each fix changed one of four places that worked out a shortage, each in its own way: the share, the arrivals, a repair's `MakeWay` and a drain's offer.
Independent checks then found five more.

| what was lost | why |
| --- | --- |
| Every older file, when a rule erased one of over half the spare room. | The oldest went until the rest fitted, and the large one never did. |
| Files that made way for a copy, or for a drain's file, that then never came. | They went before the first byte. |
| Files that made way beside a sealed upload, which was then refused. | Sealed bytes counted as settled. |
| What a rule erased while the limit was mistyped, or the file system full. | New files took the place of old at once. |
| A drain's file, a second after its box was told that it was safe. | It was taken if it fitted the disk, and kept only if it fitted the share. |

## The rule

`rules.TrashRule.Verdict` is pure, and `keep.trimTrash` is its only caller. It sees the bytes of recorded versions, and nothing of uploads: the budget knows what is open,
and the repairer which sealed files have no record. It frees the most of these:

1. What the trash has beyond half the spare room. If the room shrank, the trash keeps what it had for an hour, and erasures are measured against the room as it was.
2. What recorded copies have just brought, while the trash is in the room of demand copies.
3. What a copy lacks that doesn't fit at all, once its source has sent every byte, and only if it then fits.

It takes the oldest files, and then spares each that the others make unnecessary. Another box's file is taken only if it fits the share, so it deletes nothing.

## Options that were set aside

These were reasoned about, and not built.

- **Let no erasure delete anything for an hour.** An erasure takes no more of the disk, so this looked free. But a name with versions of a third of the disk, and `--keep 1`,
  would then get 507 for an hour at its third version.
- **Delete large files first.** Where a stream keeps the trash full, a mistaken erasure of any large file would be lost at once, to save segments 29 days old.
- **Delete as a copy's bytes are written.** A transfer that broke halfway would still cost half. Fetching it twice costs only bandwidth, and only for a copy larger than the room for demand.
- **Let a drain's files displace older ones.** The drain would exit 0, and files would be gone. Now it is refused, and names the way to do without them. The price is that
  an operator whose trash is always full must empty the leaving box's `released/` by hand.
- **Let an upload that needs the trash's room delete it.** Both don't fit within `--disk-mb`, and the upload may fail at its last byte or its commit. So it gets 507. The box now notices files that are
  taken away, where it needed a restart.

A wrong guess: that a new floor file could be counted when the ledger tells of its record. The trusted holder hears before the repairer does, and still took the file for an upload. The repairer now tells it.

## What a holder missed

A trusted holder that takes a snapshot finds files with no record. A rule's erasure, a publisher's and a failed upload all looked alike. So each was held for 30 days, and none was copied, in case it was a takedown.

| option | cost at 1,000 expiring publishes a second, on every box | result |
| --- | --- | --- |
| A row for each thing in the trash | 2.6 billion rows in 30 days | Rejected. |
| A Bloom filter of committed uploads for each tick | 3 GB at ten bits each | Rejected. |
| Each trusted box remembers more | nothing | It is lost with a disk, or a restart. That was the bug. |
| **List everything but a rule's erasures** | no row, and no look-up | Taken. |

The figures are arithmetic. Two rings of 65,536 rows have an index by upload. One has publishers' erasures. The other has refused uploads, unclaimed staged files, and what trusted holders saw time out, which they report by `OpWriteOff`.
So a flood of 412s pushes out no takedown. A horizon is the highest version that has left the first ring: above it, a file that is not listed was erased by no publisher. Its note says so, and it is copied.
Evictions are not listed, since a full cache makes one at each fetch.

The price is that a failed upload which nobody reported is now held twice. Keeping the second copy of what a rule erased was judged to be worth that.

## The details, as built in 0.4.0

[The trash](trash.md) has half of the spare room, and its oldest files go first. It makes way for a recorded version's copy. An upload may yet fail, so one that needs that room gets 507. If the room shrinks, as when the file system fills, the trash gives way after an hour.
