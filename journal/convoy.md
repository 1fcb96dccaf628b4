# The convoy

**Problem.** [Among 4,000 boxes](where-the-time-goes.md) the busiest publisher stopped answering its admin port at 60 s, and grew by 7 MB a second until it had 2 GB.
It had up to a whole core, and its machine had idle time. Its profile showed only the collector, and interim answers for thousands of reads.

**Repeating it.** Forty boxes played `generate target --boxes 40 --rate 1000 --publishes 50`. From 15 s to 85 s the five of the busiest site, with `GOMAXPROCS=2`, shared one core with 14 busy loops.
That left each 3 to 4% of a core. Then the publisher's stacks were taken: of 2,583 goroutines, 55 were runnable, and about 1,900 waited for locks, some for over a minute.
Every chain ended at the mesh's `RWMutex`. The fetcher, the scent, standing orders and the follower each ask the mesh about a link while they hold their own lock.

A writer of an `RWMutex` waits for readers that have been woken and have yet to run, so the lock turns over once for each round of the run queue. So does every lock that is held meanwhile.
Whatever waits then adds timers, which lengthen the round. Once a lock is asked for more often than the queue goes round, the backlog sustains itself, however much CPU there is.

The cure is `barge.Mutex`, for the mesh, the clock, the fetcher, the engine, the scent, orders, the follower and the line of writes. **Its gain by itself is not shown.**
Its first run failed 6 reads where the first repeat had failed 2,669, but a control then failed only 4. Unread orders had been stopped meanwhile, and they had been most of the calls on these locks.
The control's stacks still had the convoy. These are later pairs, which differ only in the locks, in the order in which they ran:

| busy loops | mean wait, ms: without, with | p99 | failed reads |
| --: | --: | --: | --: |
| 14 | 127, 76 | 2,405, 1,255 | 0, 0 |
| 22 | 327, 299 | failed, failed | 8,987, 12,036 |
| 14 | 70, 78 | 1,227, 1,282 | 0, 0 |

So a starved box's fate is chaotic, and three pairs can't tell the two apart. The lock stays because the stacks show the mechanism, and the one taken with it had no wait of a minute.

**Two wrong guesses.** The first was that deadlines, which count only the time in which a box can listen, had stopped. They run slowly, but the stacks were not waiting on them.
The second was a plain `sync.Mutex` for the mesh, which failed 3,890 reads. After a millisecond's wait it is handed from waiter to waiter, and whoever unlocks it yields. That one still holds its outer lock, so the convoy moved there: 1,300 waited for the orders' lock.

A lock that is never handed over is free whenever its holder isn't running inside it, so a nested caller neither waits nor yields. The mesh's turnstile, which kept its queue short, went.

**What is left.** Requests that wait still have timers of their own: interim answers, a write's patience, an upload's check of its token. They cost in proportion to a backlog.
