# Demand copies on a disk that is full for a moment

## The problem

A case fills a box's file system for about half a second as a cut begins. In 2 runs of 29 the box then had no copy of what it had just served, against none of 26 with 0.3.0, so the new pack was suspected.

## Tracing it

It showed only if the box had no floor copy, and one of its timers fell in that half second. So the case was changed to choose such a box, and to keep the disk full for 1.5 s.

| build | runs that lost the copy |
| --- | --- |
| 0.3.0 | 3 of 3 |
| before these changes | 3 of 3 |
| a chunk that the disk refuses stays in memory | 3 of 3 |
| and demand copies outlast a shortage for 3 s | 0 of 3 |

So it was no regression. The first guess was that the write, a second after the read, failed and dropped the chunk. That happens, and a test of the cache shows it, but it was not enough.
The poll of the file system also dropped every demand copy to make the ledger's room, which they were far too small to do. The second change was not run without the first.

## What it costs

Up to 16 MB of memory while a disk refuses writes. A shortage that demand copies can end still takes them at once. One that they can't end gets their room 3 s later,
so the ledger may go unwritten for that much longer. A disk that stays full still loses them, by design.
