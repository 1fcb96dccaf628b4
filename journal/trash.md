# One rule for deleting trash

## The problem

Over twenty bugs in three rounds had trash deleted for room that was never used, or kept in room that was needed. The second rule (0.4.0) found the live bytes by subtracting what it knew to be
unsettled, and smoothed the result with six remembered fields. Independent testers then showed eleven more faults:

| what happened | why |
| --- | --- |
| A broken large upload emptied every box's trash. | Staged parts were a new kind of byte, and whatever was not subtracted counted as live. |
| One large erasure took 56 of 60 older files, and was not whole itself. | The rule judged files, and the promise is about versions. |
| Small files took every inode, and all publishing stopped. | It counted only bytes. |
| After a restart the trash grew to twice its share. | A remembered flag allowed "whatever it has". |
| A full box never freed what a publisher erased, and an interrupted deploy hid a rule's erasure. | Each path worked out the cause by itself. |

## The rule

`rules.TrashVerdict` is pure, and sees one moment:

    share = (limit − demand room − readable) / 2, in bytes and in inodes

- **Readable** is added up from the catalogue, file by file (`ReadableFiles`). A kind of byte that nobody thought of is left out, and so costs the trash nothing. A catalogue that is behind,
  closed or being replaced gives too little, which deletes too little. So no state is needed for "unsure". The sum is made only while the trash may be over its share, and takes a tenth of the time at most.
- **The unit is a version.** The erasing `Change` carries all the parts, they move under the lock that the rule takes, and they share a date and a `version:` line.
- **Two figures come from the last hour**: the highest limit less the demand room, which is saved for the next start, and the most that the trash has had within its share.
- **`keep.judge`** alone turns an `Ending` into a fate, whether that came from the entry, the write-offs or the leader.

## What a design review proposed, and what became of it

| proposal | result |
| --- | --- |
| Only the limit is remembered. | **Too little.** An existing test failed: publishing a version of 42% of the disk cut the trash to its new share at once, though a rule erased that version ten seconds later. 0.4.0 kept it. Hence the second figure. Remembering the highest *share* would also pass, but a new box's trash could then fill all the spare room for an hour. |
| Inodes have no grace. | **Not taken.** A program that took the inodes for a moment would delete half of the trash, and then half of the rest. The trash itself can no longer cause that shortage, so it is treated as one of bytes is. A trash that 0.4.0 left with every inode has no saved limit, and is cut at once. |
| The trash gives the ledger its room with no grace. | **Only what another box shows.** A box with no room for its ledger shows no trash of its own, so two such boxes can't go by each other. If all are full, they wait the hour. |
| A box saves one date when a file vanishes, and declines older offers. | **Not taken.** Deleting one file would stop that box from taking any older one when another's disk is lost. The index gives it exactly, for nothing: a slot whose file is gone was the operator's doing. |
| A rule marks a file whose last link it removes. | It takes the file from unfinished deploys instead, as a publisher's erasure does. A mark would keep the file out of the trash for up to a day. The price is that a running deploy may have to send it again. |

## Memory

A file's name begins with its date, 0.4.0 must go on reading it, and other boxes ask by upload. 0.4.0 kept a list and a map of every file.

| option | why not |
| --- | --- |
| Rename the files by upload. | A box that went back to 0.4.0 would not find them. |
| Read the folder for each question. | A drain of a million files would read it a million times. |
| Give every box the same name for a file, and ask by name. | The files that are there already have different dates, and would all be copied again. |
| A link for each upload. | A third inode, or a hard link that keeps the bytes when the operator deletes the file. |
| A database in a mapped file. | A bad sector kills the process, and the simulated disks can't hold it. |
| **A hash table of 32-byte slots in one file, and the oldest 65,536 files in memory.** | Taken. The folder is the truth, so the table is never synced, and is made again after any error. Meanwhile the box says that it lacks files, which only causes more copies. |

These were reasoned about, and only the last was built. With 500,000 trash files a real box had 225 MB of anonymous memory under 0.4.0, and 54 MB with this, most of it garbage from counting the folder. With few files it has 10 MB.
Its start took 2.4 s and 1.2 s, and the index 34 MB of disk. Each is one run, on busy cores.

A limit: a version is seen to be too large only as it arrives, or among the oldest 65,536 files. One that becomes too large later, in the middle of a larger trash, waits its turn.

## What the model found

`lab/trashmodel` found faults that the scripts had not. A note was not synced before a drain went by it. A start took what came just after it for what the trash had had. A first start counted unfinished uploads into the limit.
A count of inodes that was a second old raised the limit by a whole sweep's notes. And a part for which only the trash had room was recorded, and then found no trusted holder, where it should have had 507.

Testers of the new code found four more: [the demand room had no grace](bugs/one-mistyped-disk-empties-every-trash.md), [an open upload let the trash block repair](bugs/open-upload-lets-the-trash-block-repair.md),
[a note came after its file](bugs/power-cut-wipes-the-trashs-notes.md), and [a wrong limit of one second was remembered for an hour](bugs/emptying-the-trash-inflates-its-share.md).

## What is still lost

- A copy that fits no other way is fetched once without being stored, and then the trash makes way. If the second fetch fails, the room stays empty until the next try. Both don't fit in `--disk-mb`.
- A holder that missed an erasure which the ledger no longer lists keeps its file, and doesn't copy it. Copying was considered. But erasing 100,000 files by hand while one trusted box is off would then
  put 35,000 of them back on a box that had deleted them.

## Options that 0.4.0 set aside

These were reasoned about, and not built.

- **Let no erasure delete anything for an hour.** An erasure takes no more of the disk, so this looked free. But a name with versions of a third of the disk, and `--keep 1`,
  would then get 507 for an hour at its third version.
- **Delete large files first.** Where a stream keeps the trash full, a mistaken erasure of any large file would be lost at once, to save segments 29 days old.
- **Delete as a copy's bytes are written.** A transfer that broke halfway would still cost half. Fetching it twice costs only bandwidth, and only for a copy larger than the room for demand.
- **Let a drain's files displace older ones.** The drain would exit 0, and files would be gone. Now it is refused, and names the way to do without them. The price is that
  an operator whose trash is always full must empty the leaving box's `released/` by hand.
- **Let an upload that needs the trash's room delete it.** Both don't fit within `--disk-mb`, and the upload may fail at its last byte or its commit. So it gets 507. The box now notices files that are
  taken away, where it needed a restart.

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
