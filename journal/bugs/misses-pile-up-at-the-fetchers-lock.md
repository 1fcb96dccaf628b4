# misses-pile-up-at-the-fetchers-lock: a late link took a box from 80 MB to over 1,000

**Found by** a run of 4,000 boxes, and shown on one machine by an independent tester of how lateness spreads.

**Showed.** A box with two cores of its own had a link that was 1.5 s late for 20 s. It took on 10,000 reads, refused none, and stayed late for up to 30 s afterwards.

**Cause.** The gate went by the scheduler's lag, and reads that wait for a link or a lock add none. Their timers took the fetcher's lock, under which it scanned every job.

**Fix.** At most [4,096 reads wait for other boxes](../pools.md). A read takes its place before it has any timer, question or search. The uplink's ration keeps a running total, and the other scans rest longer as they grow.

**Test.** `TestOnlySoManyMissesReachTheFetcherAndTheirPlacesComeBack`, `TestReadsThatWaitForALateLinkAreBoundedThoughNothingWaitsForTheCPU`.

**Cost.** Behind such a link most misses are refused, since the fetcher still rations it. A crowd of over 4,096 at one box is refused in part, if its bytes take over 2.5 s.
