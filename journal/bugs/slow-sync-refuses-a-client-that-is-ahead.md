# slow-sync-refuses-a-client-that-is-ahead: with no fault but a busy disk, a client got 503 for a version that it had just seen elsewhere

**Found by** `TestADiskHangs` in `lab/faults`. It showed again in one run of three, with each sync's time logged.

**Showed.** "This box has not yet heard of version 266", after 0.7 s. The boxes whose disks had just been freed took up to 1.1 s over a sync.

**Cause.** A box waits 0.7 s for entries that its client has seen, so that it soon refuses in a cut. It shows them only once they are synced, and its disk used that time up.

**Fix.** The time in which the box is syncing entries doesn't count, up to 8 s in all, or until a confirmation shows that nothing is missing. One function,
`WithCatchUpTime`, bounds that wait for reads, host names and services' files, and the wait for a confirmation. A slow disk at a box's parent still counts.

**Test.** `TestABoxWithASlowDiskServesAClientTheVersionThatItHasJustSeenElsewhere` in `lab/e2e/disks`, which fails without the fix, and
`TestAWaitForEntriesDoesNotCountTheTimeThatTheDiskTakesOverThem` in `internal/ledger/replica`.

**Cost.** In the first 20 s of a sync that hangs, such a request is refused after up to 8 s, and not 0.7 or 1.5.
