# A publish in three syncs

**Problem.** A publish waited for five syncs in turn, and its reader for nine, with two more for each level of the tree. At 1,000 expiring publishes a second,
the tail came every 10 s. Ten boxes on one disk took 1,500 a second.

Syncs are counted by the slope of a lone publish's wait, as `strace` adds 100 ms to every sync of ten real boxes. Round trips are counted likewise, on their cables.

| the chain, before | to the 201 | to a reader at a voter's site-mate |
| --- | --- | --- |
| round trip: bytes to three holders | the file and its sidecar; the folder | the same |
| round trip: the proposal, and Raft's vote | the seat | the same |
| round trip: the signed head | the log; `progress` | the voter's two, and then the reader's box's two |
| | | the demand copy; its folder |

| step, each on top of the last | syncs to the 201 | to a reader |
| --- | --: | --: |
| before | 5.0, 5.1 | 9.3, 10.0 |
| entries passed on before their sync, and `progress` beside the log | 4.0, 3.9 | 6.1, 5.8 |
| one log for small copies | 2.7, 3.0 | 5.0, 5.0 |
| demand copies in one pack (another change) | 3.1, 3.0 | 4.0, 4.1 |

The two figures are of a publish at the leader, and at another trusted box.

## `progress`

It shows a disk to be old, so it must cover all that a box has shown. It was synced after the log, or a power cut could make a sound disk look old.

| option | |
| --- | --- |
| Record it ahead, as a lease. | A box that lost power would be short of its lease, and so refuse reads in a cut, and all voters would doubt their disks at once. |
| Sync the two side by side, and forgive the last run after a reboot. | That is [a mended bug](bugs/k16-power-cut-and-old-disk-forget-a-deletion.md) again: a cut between the syncs, and a disk that is one run old, leave the same two files. |
| **Side by side, with the run itself in `progress`.** | Built. Those two cases now need no telling apart, since a start gives the log the run. |

A run of over 7.5 KB still takes two syncs in turn. That is a batch or a catch-up, which nobody awaits, and it would double a quiet box's writing.

## Passing entries on

A committed, signed entry is true whatever becomes of this box's disk. Only its revocations matter: the asker may be the box that is revoked. So a run goes early only if all its entries are routine.

At first every poll was answered early. A batch then left before the beat that had come with it, and that took a second answer: 3.1 polls a second, for a limit of 3.
Now only a poll that asks for no batch, or for that series, is.

## One log for small copies

A copy of up to 128 KiB is appended to a log, whose sync is shared, and then renamed into `floor/` or `kept/` unsynced. Two seconds later its file is synced, and the log is emptied.

| question | chosen | not chosen |
| --- | --- | --- |
| How does a removal outlast a replay? | The log is settled first, in the one place that every rename and removal passes. Few files go within 2 s. | A tombstone. It needs room and a sync of its own, and on a full disk the settling as well. |
| When is the log replayed? | At every start. | Only in a new boot. A volume can lose its writes and be mounted again in the same one, and a wrong guess loses data. |
| What of a wipe, or of rot? | A folder that has gone stays so. A file that differs by more than missing bytes is mended, and counts against the disk. | To leave such a file. Some file systems show old blocks after a cut, and all three copies may have had the same cut. |
| How are the files synced? | One by one up to 64, and by `syncfs` beyond. | Always one by one: see below. |

So a single file that is deleted by hand, within 2 s of its publish and of a kill, is back after the start. Nothing tells that from a power cut.

Ten boxes on one ext4, on 16 cores of a quiet 32-core machine, with 1,000 publishes of 1,000 bytes under way. The builds ran in turn. The host was busy in the third round, and for part of the second.

| | most a second | written at a trusted box, for each of 500 a second |
| --- | --- | --- |
| before | 1,506, 1,518, 1,231 | 7.0, 7.2, 7.0 KB |
| the log, and each file synced by itself | 2,211, 1,404, 1,223 | 8.1, 7.8, 6.8 KB |
| **the log, and `syncfs`** | 3,027, 2,517, 1,674 | 9.4, 10.4, 9.1 KB |

On a disk that other programs were writing to heavily, one run was worse than before: 1,229 a second against 1,700. I put that down to noise, which was wrong. There `syncfs` could take half a minute,
a kept copy's rename waited for it under the shelf's lock, and so did every publish that needed one. At 300 a second the slowest took 27 s, against 4 s for the old build beside it, and at 1,000 most were refused.
So `syncfs` now has one second, and then a minute's rest, and a rename that is late for its segment waits for nothing. With `syncfs` delayed by 25 s, the slowest then took 0.5 s. The table is from before that.

What went wrong on the way:

- A settling ended its segment just after an append, before those copies had their names. They fell back to their own syncs, and then waited for the settling. With syncs of 4 s that was every copy. It now waits 100 ms for them.
- A file that was out of sight at its settling was dropped from the log unsynced, and counted again once it was back. It is now condemned until it has been read and synced.
- A file that failed at its settling was condemned quietly, so its next failure was no news, and repair never heard. The simulation found that, in one seed of 40.
- A start first wrote each file beside its place. The simulation found that this went over `--disk-mb`, in one seed of 400. It now writes in place.
- On a disk that failed every write, a start gave the copies up. Restoring them later was not enough: the simulation found that the budget missed them, and that a read-only box refused them in a cut.
  They are now read from the log meanwhile.
- A link to itself in a file's place failed its restoring for ever, and so kept its segment's files from repair. The fault check found that. A file that fails on a disk that works is now given up.

`lab/powerloss` has a test that cuts the power of six real boxes under load, each on an ext4 of its own. A cut took the plain files of up to 95 acknowledged versions below their floor, and each start put them all back, in seven runs of three cuts.
It fails if the log's sync is left out. The simulation has that omission planted, and two others.

## Expiries

A tick's expiries were committed at 40,000 names a second. Each erasure moves a file or two to the trash, with a note, so every box stalled together. The leader now paces its entries over 4 s, by how many the last tick took.
No entry does anything new. The whole tick would be smoother, but a tick may find a name 25 s late, and the promise is 30.

| 1,000 a second, with a 10 s expiry, on eight cores; one run each | before | after, with the changes above |
| --- | --: | --: |
| feeds served within 300 ms | 756 of 800 | 797 of 800 |
| the publishes' p99, and that of the worst 5 s | 356, 493 ms | 232, 309 ms |

## The seal with the bytes

A body of two to eight chunks went as chunks, and its seal a round trip later. It now goes as one message. At first that was so on any link, and behind 4 Mbit/s up to 9 of 20 uploads
then took too long. So it is done only while the link keeps up.
A publish of 100 KB took 3.7 round trips at the leader and 4.5 elsewhere, and now 3.0 and 3.5.

The quicker publishes showed another fault. A publisher added a batch of records to its estimate of a disk whose receipt had counted them already, and so sent copies to a metered box.

## A false outage

The leader refused 22 of 180 writes of one name, with no other writer. A box that proposes takes 3.5 s with no answer from the leader for a cut. But it asked only after 100 ms of silence, and a busy ledger has none.
So every busy publisher found an outage every 3.5 s. It now asks each second in any case.

## The aims, as they stand

| | before | now | aim | the limit |
| --- | --- | --- | --- | --- |
| served within 300 ms, at 1,000 expiring publishes a second | 94.5% | 99.6% | 99% | met in two runs on tmpfs; not shown on a quiet real disk |
| syncs to the 201 | 5 | 3 | 3 | It is 4 over 128 KiB. It is one more if no holder is trusted, since the kept copy's name needs its version. |
| syncs to a reader | 9 to 10 | **4** | 3 | The fourth is the demand copy. To overlap it, the cache would have to keep bytes under a version that may yet be refused. Depth adds none by design, but only one level was measured. |
| round trips, for 100 KB | 3.7, 4.5 | 3.0, **3.5** | 3 | The half is the proposal's way to the leader. To send that with the bytes would commit records that have no floor. Over 512 KiB is unchanged. |
| the most a second, ten boxes on one disk | 1,231 to 1,518 | 1,674 to 3,027 | 3,000 | met in one run of three |
| writes of one name a second, at a far box | 9 | **10** | 200 | A chain gave [334](write-fence.md), and lets a write replace a version that was committed after its client left. That promise stays, and costs a round trip a version. |
| a box that reads none of 500 a second | 6 to 7%; 23 to 25 GB a day | 5.2%; **9.4 GB** | 5%; 6 GB | One run, with placement's new prices, and 100 hits a second. Its log is 3.3 GB, and its demand copies 2.8. Rows, and a log for each bucket, were not measured. |
| written at a trusted box, for 500 bytes | 7.0 KB | **7.0 to 10.4** | 3 | Its share of the plain files is a block each, or 2.2 KB, and the log's last block is written again at each sync. Gathering for 10 ms saved 1 to 14%, and was not kept. |
| 150,000 entries missed | 8 to 13 s | **9.3 s**; 186 reads refused | 3 s; none | See below. |
| a publish's p99 beside readers | 2 to 3 s | not measured here | 0.6 s | A clip of 2 to 4 MB waits for the opening, [the chain's](publish-chain.md) five round trips, the seal and the commit. |

A box that is far behind spends about 50 µs on an entry, with no large part. A snapshot was reasoned about, and not built. Checkpoints are 100,000 entries apart, so half of that would still be replayed.
And 100,000 names take 19 MB as pages, against 3 MB of log, so after a heal every late site would ask for six times the bytes.

The intake still charges a small upload 256 KB. One box took 1,274 a second on 1.5 of its two cores, and grew by about that much for each open upload, so the charge was left.

`TestSoakAtFiveHundredPublishesASecond` broke no promise on two seeds, with 12,747 and 21,461 of its publishes acknowledged. It offers 500 a second, but skips its turns while every running box has 400 waiting, so under faults about 300 a second were sent.

## The details, as built in 0.4.0

From format 6, floor and kept copies of up to 128 KiB share the syncs of a second log, `small-copies/`. Their plain files are synced about 2 s later, or before a removal, and the log is then emptied.
A start puts back the files that a power cut took.
