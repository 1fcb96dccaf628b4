# origins-add-up: readers could fill the whole floor through ten buckets with origins

**Found by** an independent check of the fixes to quotas.

**Showed.** In a test, twelve such buckets, each within its default quota, fetched 120% of the floor's room.

**Cause.** Each had its own tenth, and nothing added them up.

**Fix.** Once those buckets have fetched half of the floor's room between them, a fetch makes way sooner: its bucket has what
the others leave of that half, and at least its tenth divided by their number. The proposer works that out, as it did the
tenth, so builds agree on the entry. Publishers keep the whole tenth. The sum is under two thirds with 25 buckets, and
reaches the whole only with some 800. Fetched variants count already. A publisher's have [room of their own](variants-outgrow-the-quota.md).

**Test.** `TestWhatManyBucketsFetchLeavesRoomOnTheFloor` in `internal/ledger`, which fails without the fix.

**Cost.** Each fetch looks at every such bucket's usage. A latecomer's share is small while earlier buckets lie idle, and a
larger object gets 507 until the bucket is given a quota.

**Attack.** An independent tester had twelve buckets on three real boxes each fetch one large object. One after another they took 45% of the floor's room. All
at once they kept 82% in two runs of four, and a publish then got 507, since each proposer saw the room as free.
