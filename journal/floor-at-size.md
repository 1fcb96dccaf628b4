# A million floor copies, and 3,000 publishes a second

## Memory and the start

`go test ./internal/custody/store -run xxx -bench OpenFloor -benchtime 3x -copies 1000000`, on tmpfs and two busy cores of an AMD EPYC. The runs were not alternated, and a cold disk was not timed.

| | start | heap for each copy |
| --- | --: | --: |
| A struct of pointers for each copy, in two maps | 19.5 s | 235 bytes |
| 64-byte values in 4,096 sorted lists; files sized in batches; intents indexed without being decoded | 10.2 s | 77 |
| 32,768 lists, since a search was mostly cache misses | 4.3 s | 80 |

Keeping each file's size beside its intent would spare the start a system call for each file. It was not built: a start would no longer notice a file that it can't read.

## Seals

Seals waited in 16 stripes, and each synced its folder. Now each upload has its own lock, and all who sync one folder share the calls, keepers included. 200 seals in 50 ms take at most ten.

**On ext4 with no journal, a benchmark of seals alone shows no gain:** 0.7 to 1 ms each, before and after. Most of that is the kernel's search for an inode that was not lately freed.

A small program made files of 500 bytes durable, 64 at a time in each of three folders, on that disk. These are the worst and best of three runs.

| | files a second | |
| --- | --: | --- |
| `fsync` of each, 32 at once | 8,200 to 11,200 | kept |
| `sync_file_range` of all first | 12,400 to 12,600 | In the store, for the files that wait their turn, it made no difference that showed. |
| one `syncfs` for all | 13,000 to 16,600 | It also waits for every demand copy's dirty pages, and loses each file's own error. |

## The network's most

`tidewater dev` with five sites, on 32 cores; 3,000 publishes of 500 bytes a second for 42 s; one run each, before copysets.

| data | acknowledged each second | p99 |
| --- | --: | --: |
| ten boxes on tmpfs, five of them trusted, with an expiry | 3,000 | 305 ms |
| five trusted boxes, all on one virtual disk | 2,100 | 9.6 s |
| the ten, all on that disk | 1,000 | 7.6 s |

**On one shared disk the aim is not reached.** Each publish is three plain files, and up to two kept copies, each with a sync of its own: 9,000 to 15,000 a second, beside every box's logs.
That is the whole of what the disk gave above. With a disk for each box, each would see a tenth to a fifth of that. This was not measured.
A publish takes about 4.5 ms of CPU over the ten boxes. At the leader, signing intents is 1.5% of the profile, and the catalogue 10%.

## Keepers

Every keeper swept the catalogue at any change to the roster, at any missed answer, and whenever a copy made way, which on a full keeper is always. Now each lists the versions that it has lost since
it was last asked, and a copyset that gets new holders is looked at alone. A sweep is left for a keeper that comes, goes or restarts, for a snapshot, and for a thief that is caught.
