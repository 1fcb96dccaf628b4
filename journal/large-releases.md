# Large releases

**The problem.** A release listed every file in its entry, and applying that wrote every link. So it had at most 20,000 files, and each box's ledger stood
still meanwhile. `deploy` kept 32 files in flight and sent its whole list with each offer, so 20,000 tiles took two minutes. What an interrupted one left was in no listing.

## What was chosen

- **One staging.** A staging is a row in the catalogue that holds a reference to each of some staged versions, by label. A deploy's labels are keys, and a large
  version's are parts. No box has any state of its own, so a restart loses nothing and any trusted box can go on.
- **The manifest is rows,** one for each name. A deploy's staging has only the differences from it, and so has the earlier release. A redeploy of one file writes a handful of rows on each box.
- **The entry names the staging,** and the position at which a trusted box began to check that its root was the publisher's. The ledger tests three numbers: that
  the staging, the release and its files have not changed since.
- **The links are owed.** The entry notes a *switch*. The three searches of the names table (`descend`, `at`, `seek`) then find each link as if it had been written, and sweeps
  write 512 an entry. A change to a name settles that name first. Nothing above the catalogue knows: reads, listings, S3, services, excerpts and backups were not changed.
  A test plays one history in format 5 and in format 6, and compares every record after every sweep. A release's expiry is a switch too.

These were weighed and not built, so they have no figures:

| option | why not |
| --- | --- |
| The manifest as an object, with only its root in the ledger | A cold read would first fetch a page of it, and a box in a cut could not serve files that it holds. Retention, listings, S3, fences and late boxes would each need to read manifests. Every file has a row anyway, for its copyset. |
| A whole manifest for each release | Simpler, with no differences. But a redeploy of one tile would write 200,000 rows on 4,000 boxes, and delete as many. |
| Writing the links ahead, hidden | A link's version is the release's position, which is not known until it commits. With any lower number, a position would no longer demand all of a release. |
| Tiles packed in large objects | A tenth of the CPU for a first deploy. But hashes, caches and placement are all by version, and one changed tile would move its neighbours. |

## Only on proof

A lease alone is no proof. Voters that are put back from images may have lost an acknowledged commit and kept its staging, and that looks like any election.
So a lease erases only if the leader that saw the staging's last use still leads. Otherwise the members go to `lost+found`, as they do at once in a recovery.
The price is that an upload which nobody aborts, and which lies through an election, has to be erased by hand.

## What an unfinished deploy may hold

- **No erased file.** It holds a reference to each file that it would reuse, so a publisher's erasure left the bytes for up to a day. The erasure of a file's last version now takes it from the bucket's stagings,
  at one look-up for each, and the deploy sends it again. Rows with no reference were the rival: a retention rule could then take files from under any long deploy. So what a rule erases is still held, as it is in the trash.
- **Rows within the quota.** Those that reuse or drop a file counted for nothing. A bucket's now come to two for each record that it has room for, or has. Counting them as bytes would have kept a full bucket from a rollback.

## The floor

The first build had holders vouch for each page as it was offered. A client that offered no pages then skipped the check, so it moved to the last step.
Reading a copy again cost about 83 µs of CPU, or 50 s for 200,000 files' three. Holders already took a copy of under a day on a look at its file, once a census had used up its 5 s of reading.
A release of over 20,000 files begins there. Older copies are still all read, so the redeploys below, which follow their deploys at once, are the best case.

## Figures

`BenchmarkTiles` in `lab/e2e/sites`: files of 1 kB, three boxes in three sites, and a reader of another bucket at each. Times are seconds, and in brackets the slowest hit in ms.
The machine was quiet, with 32 cores, unless it says otherwise.

| files | setting | deploy | redeploy of one | rollback |
| --: | --- | --- | --- | --- |
| 2,000 | before; disk, 3 runs | 12.4 to 12.8 (8 to 14) | 1.7 to 1.8 (4) | 0.7 to 0.8 (5) |
| 2,000 | disk, 2 runs | 3.3 (46 to 66) | 1.7 (9) | 0.9 (5) |
| 20,000 | before; busy machine, 1 run | 121 (37) | 7.1 (42) | 4.7 (42) |
| 20,000 | disk, 2 runs | 10.8 to 11.1 (47 to 61) | 3.9 (17) | 2.0 (8) |
| 20,000 | 8 cores, and a disk shared with a deploy of 200,000; 3 runs | 16 to 22 (105 to 166) | 5.1 to 6.6 (53) | 3.2 to 4.8 (24) |
| 200,000 | tmpfs, 8 cores in all, 3 runs | 91 to 97 (117 to 148) | 10.4 to 10.6 (35 to 54) | 6.5 to 6.9 (32 to 47) |
| 1,000,000 | tmpfs, busy machine, 1 run, before the floor's check moved | 890 (549) | 127 (56) | 51 (28) |

While 200,000 links were settled, the slowest hit took 44 to 78 ms. No box passed 300 MB at 200,000 files, or 531 MB at a million.
Four runs of 200,000 on a disk were cut off, at 200 and 240 s, with no figures, which were then printed only after the files had been cleared away. `rm --prefix` deleted 555,500 names in 270 s on the busy machine.

What each change gave, at 200,000 files on 8 cores:

| change | gain |
| --- | --- |
| Up to 1,024 uploads at once through one box, where there were 32 | 170 to 1,250 files a second: that box's two threads are then full |
| Sharing them among three boxes, 512 each | 180 s to 95 s. A file costs 1.8 ms of the three boxes' CPU, so this is near their limit |
| One page's look-ups at a time on each box | the slowest hit of a redeploy from 114 to 50 ms, and of a rollback from 155 to 63 |
| A cache that holds the pages under check, and a faster look at the folder | a redeploy from 15.2 to 10.5 s |

**Hits still wait over 50 ms during the upload,** at the boxes that take it. No entry stalls them. Their cores are full, and a commit wakes hundreds of uploads at once.
[A window that shrinks as uploads queue](large-releases-window.patch) took the slowest hit from 98 to 76 ms, and 50,000 files from 23.7 to 26.4 s, in one run each. It met neither aim, and was left out.
The next step is fewer goroutines and entries for each small file, by staging many in one request.
