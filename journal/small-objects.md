# Small objects in memory

**Problem.** A calm box answered three reads in five from a site-mate, and a third of those were of bytes that it had read before. Placement and the cache were a fifth of its profile.

**Result.** Hits rose from 38 to 58 in a hundred, and a box takes 2 to 7% less CPU. Ordering a feed only at its lead gained nothing, and the wait for a sync is needed.

## How it was measured

Two stadiums of 8 boxes get the same reads at once, 100 a second at each box, and each runs one build. They share five cores of a busy machine, and are timed from 20 to 40 s after a cold start.
A ratio is the CPU with a change over that without. One build against itself gave 1.01. The builds changed places in the middle run of three.
The first stadium has about 15 stale reads of 16,330 and the second 30, whatever they run, and no change moved either. The p99 was 20 to 27 ms, and up to 70 while other work took the cores. It followed no change.

| change | disks | CPU, each run | messages a second | hits of 100 |
| --- | --- | --- | --- | --- |
| Memory, for names with one version | in memory | 0.97, 0.96, 0.97 | 234 → 209 | 38 → 51 |
| Reckoning less | in memory | 0.99, **1.01**, 0.97 | the same | |
| Memory for rewritten names too, with the row above | ext4 | 0.95, 0.96, 0.94 | 211 → 192 | 51 → 59 |
| Those three together | in memory | 0.92, 0.95, 0.91 | 233 → 193 | 38 → 58 |
| The same, on full disks of 24 MB | in memory | 0.90, 0.95, 0.92 | 259 → 204 | 28 → 55 |
| Keeping all that is read of a rewritten name, which mends a bug | ext4 | **1.04, 1.04** | the same | |
| The same | in memory | 0.98 | | |
| **All that was kept** | in memory | 0.93, 0.96 | 230 → 189 | 38 → 59 |
| The same | ext4 | 0.94, 0.98 | 228 → 187 | 38 → 59 |
| Only the lead orders a feed (not kept) | ext4 | 0.99, 0.99, **1.01** | 191 → 182 | 59 → 56 |
| No wait for a sync (not kept) | ext4 | 0.98, 0.98, 0.96 | the same | |

The largest box's peak memory rose from 94 to 99 MB to 103 to 110, with single peaks of 130 to 154 in one run of five. Chunks from other sites stayed at 20 to 24 a second, and at 32 to 34 on full disks. The p50 fell from 3.0 ms to 0.8.

## Memory

A version of one chunk that gets no demand copy stays in up to 32 MiB of memory.

| option | |
| --- | --- |
| Keep every small object there, and write fewer copies (a prototype) | Memory hid rot in the pack, and after a restart fewer boxes had the newest version. |
| Write every small object to the disk | Reasoned only. Second copies fill a disk sooner, and a full one pays more for each guess. |
| **Keep only what the disk has not, and apply the clone rule at each read** | The disk has the same copies, and is looked at first. |

Two wrong guesses:

- I first had memory forget a version with a predecessor, to be safe. That lost a sixth of the hits, and kept no promise: the box had served it with no copy either way.
- I took the rule's answer to be the same as a fetch's. It isn't once the lead has died, and [a tester showed that](bugs/box-with-room-goes-back-once-its-lead-is-gone.md).

A lead no longer sees its site-mates' second reads, so it rates the site's copy a little lower. That moved no more bytes here, but no run had a full disk that was much larger than the memory.
A lead that has lost its copy, and is still in reach, is not made to fetch it again by a read from memory.

## The wait for a sync

A box that has served a version must serve nothing older, though it loses power and starts in a cut. So **that promise needs the wait,** for second copies too: the lead may be lost, or may not have synced yet, and an older version may be on any box in reach.
A version whose predecessors have all been erased already waits for nothing.

The promise needed more than there was. A box that kept no copy waited for nothing, and could go back. It now keeps one while it has free room, for 4% more CPU on ext4. A full disk is as before.

| cheaper rule | why not |
| --- | --- |
| Keep and wait only if this box has an older version | A site-mate's older copy serves as well, once the lead is gone. |
| The lead syncs before it answers, and the others don't wait | It adds a sync to the far reads, and fails when the lead is lost. |

## Only the lead orders a feed

[The patch](small-objects-feeds.patch) has a feed's lead count its site-mates' requests, and order for them. They still ask the ledger for its news at once, so stale reads don't rise.
It halved the standing orders, and their calls fell from 13 a second to 4. But three quarters of the parcels are for folders of new names, which have no one lead. And a feed's parcel that is read becomes a hop, which costs more.
On a match night of 18 boxes the messages were the same, 105,700 and 105,500, in one run each.

## Reckoning less

Reviewing the table was 2.4% of a box, nearly all of it for the worth of copies, which matters only when one must go. While a quarter of the disk is free, that is done a sixteenth as often. The review is then 0.5%. A full disk gains little.

## What stands in the way

Forty reads in a hundred are still a box's first of their object, and only moving more bytes would make hits of those. The rest of this area is flat. In a profile before the mending of the bug, as a share of a box:

| | % |
| --- | --: |
| reading a copy: the system calls 2.0, the check 0.9 | 4.2 |
| taking parcels, half of it their signatures | 2.5 |
| counting a read | 2.4 |
| writing copies | 2.3 |
| reviewing orders and delivering parcels | 1.7 |
| learning steps between names | 1.7 |
| the review, new versions and prefetches | 1.6 |
| the clone rule | 1.3 |

Keeping the pack open would save under 1%. A parcel's signature is what keeps a stolen box from filling its site-mates' memory.
