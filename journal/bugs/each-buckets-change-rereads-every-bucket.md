# each-buckets-change-rereads-every-bucket: a change of one bucket cost every box time for all of them

**Found by** an independent tester of the system's limits.

**Showed.** Among 2,400 buckets a change, a deploy or a purge cost each box 5 ms, and a start replayed them for 10 s.

**Cause.** Each decoded the whole table again, to make the index that reads consult with no lock.

**Fix.** The index is in 256 shards, and a change copies only those that it touches. To copy one plain map would still have grown with the buckets.

**Test.** `TestAChangeOfOneBucketTakesNoMoreMemoryAmongThousandsAndLeavesTheIndexAsAStartWouldMakeIt` in `internal/ledger/catalog`.

**Cost.** A look-up hashes its name twice.
