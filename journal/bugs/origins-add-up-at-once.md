# origins-add-up-at-once: fetches that came at the same moment all saw the floor's room as free

**Found by** an independent check of the fix for [origins-add-up](origins-add-up.md).

**Showed.** Readers asked twelve buckets with origins for one large object each, at once. They kept 82% of the floor's room, and a publish got 507.

**Cause.** Each proposer worked out the room that was left from its own catalogue, which had none of the other fetches yet.

**Fix.** The leader works it out again as it proposes a fetch, and counts the fetches that it has proposed and not yet applied. It changes only the
number that the entry already had, so builds agree on what the entry does. Fetches are not taken in turn, and wait for nothing new.
On real boxes the twelve kept 38% in two runs of two, and the publish was taken.

**Test.** `TestWhatManyBucketsFetchAtOnceLeavesRoomOnTheFloor` in `internal/ledger`. Without the fix they keep 90%.

**Cost.** The leader looks at every such bucket's usage for each fetch. It errs toward refusing: a fetch counts twice for a moment as it is
applied, and one that will be refused counts until it is. So a crowd may get less than the 45% that the same fetches get one after another. The leader
does not count a fetch that an earlier leader proposed, or whose asker has given up, until it is applied. A leader of an earlier build counts none.

**Attack.** An independent tester saw the case pass and the test fail without the fix. With 36 readers of small keys in twelve buckets the room held, but 1 to 5 of 432 reads got 503
because their object had made way as soon as it was fetched, in 4 runs of 4. Without the fix none did, in 3 runs.
