# Demand copies in one file

**Problem.** Each piece of a demand copy was a file: an inode, a sync, and a sync of its folder. That was 10% of a box on the target's mix, and two of the nine syncs
for which the reader of a new version waited. The first reader paid them even for a copy that had long been synced.

**Result.** One file, `demand/pack`. A batch is one `fdatasync`, and a reader whose copy has been synced waits for none. [What it gained](one-thread.md#each-change-alone).

## Options

| store | a full disk | the budget, which the lab audits by files' lengths | |
| --- | --- | --- | --- |
| Append, and punch holes (a prototype) | writes each byte once | 1 to 4% over in three runs of three: a hole keeps its length | no index either |
| Append, and compact | Copies leave by worth, not by age, so every pack is nearly full. At 90% each byte would be copied about five times | needs spare room | reasoned only |
| A file for each size, of slots | writes each byte once | exact | a sync for each size in a batch; reasoned only |
| **Blocks that are reused in place** | writes each byte once, and a table | exact, by moving the tail to shrink | chosen |

The index is in the same file, a 4 KiB table before each 512 KiB, so that one sync covers both. An index in a second file would need two. Records that describe
themselves would have a start read the whole file. A cold start reads 2 GB's tables in 0.15 s, and the index takes 92 bytes a chunk.

## Splitting

A chunk may lie in several extents, or the room of ten small copies could not go to one large one. With no free blocks to choose from, extents only ever split.
A model replaced a full pack at random, with a third each of one block, up to 16, and 16:

| spare blocks | extents in a whole chunk, after 50 turnovers | after 300 |
| --- | --- | --- |
| none | 9.6 | 13.2 |
| **1 in 64** | 1.8 | 1.8 |
| 1 in 32 | 1.2 | 1.1 |
| 1 in 16 | 1.0 | 1.0 |

One more call for a chunk costs less than the misses of 1.6% less room. With the tables and the headroom below, a disk holds 3.1% fewer demand blocks than it did.
Its inodes were never counted.

## Shrinking

The floor's room comes off the end of the file, whose chunks first move into gaps. A power cut must not cost a copy that was served, so a step has two syncs. The first
makes the moved chunks durable. The second makes the truncation so, or an old table could come back over new bytes. Of two claims to one part, a start believes the later in the file.

**The price:** it takes 7 ms a megabyte on a fast disk, where unlinking was nearly free. So demand copies leave 1/128 of the budget free, up to 32 MiB, and restore that in the background.
A larger publish onto a full disk waits for the rest.

## Found on the way

- A dissolved copy's bytes stayed readable in the file until something took their blocks, which on a quiet box is never. They are now zeroed. A box that was killed first forgot to, so a start now has every free block zeroed, 8 MB every 10 s. A pack is cut down to about a 64th more than it holds, so those are few. A mark in the file for each block would have cost a write at every deletion.
- A killed box found its unsynced copies in the page cache, and took them for saved. A start now syncs the pack.
- The simulation of thousands of boxes shared whole files by their contents, and would have kept every state of every pack. It now shares blocks.
- Reading 0.3.0's files in place would have kept the old store alive. A start moves the newest of them in, for 5 s, and removes the rest.

## The details, as built in 0.4.0

Demand copies share one file, [`demand/pack`](../internal/read/cache/pack), which is synced within about a second of a change. A dissolved copy's blocks are reused, or zeroed after about 10 s. It takes 2.4% more than its chunks' 4 KiB blocks. Deleting it costs only those copies.
An answer whose version has a predecessor ends only once its copy is synced, unless that takes over 500 ms.
