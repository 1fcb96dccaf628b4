# expiry-waits-for-a-big-bucket: while one bucket had a backlog to release, no other's names expired

**Found by** an independent tester of the fix for [expiry-late-with-many-buckets](expiry-late-with-many-buckets.md).

**Showed.** A bucket with 30,000 old names was given an expiry. A camera's names were then served 57 s late, where 30 are promised.

**Cause.** No scan began until all those of the tick before had ended.

**Fix.** Each tick begins a scan of every bucket that is not still being scanned.

**Test.** `TestOneBucketsBacklogHoldsUpNoOthersExpiry` in `internal/ledger`, which fails without the fix.

**Cost.** None. The names in a backlog are still released at 256 for two commits, and 32 backlogs at once still hold up the rest.

**Attack.** An independent tester ran the first script again: beside a backlog of 30,000, all 39 of the camera's names went, at most 25 s late. Reading found nothing new, and the test fails without the fix.
