# gossip-pins-demand-copies: one false figure in gossip kept demand copies from making way for the floor

**Found by** the independent reviews of `903b918`.

**Showed.** A stolen box gossiped an account whose counts of waits rose from one step to the next. On disks full of demand copies, 10 of 10 publishes
were then refused, and a dead box's versions stayed short.

**Cause.** The floor bid for its room like any copy, with the largest float. The account made the slow wait zero, and so every worth NaN, which no bid
beats.

**Fix.** The floor and the ledger no longer bid: `Table.Poorest` names a copy for as long as there is one, and reckons nothing. Gossip can't make a
figure that isn't finite either. The slow wait lies within its steps, the price and sums of accounts saturate, a claim's rate is bounded, and a rent
that was saved as NaN is forgotten.

**Test.** `TestDemandCopiesMakeWayForTheFloorWhateverTheyAreReckonedToBeWorth` in `internal/placement/engine`, and `account_test.go` in
`internal/placement/rules`, which fail without the fix. The case prints "demand copies made way".

**Cost.** The floor goes by worths as they were last reckoned, so it may turn out a copy that has only just become popular. That costs one miss.

**Attack.** An independent check pooled two million sums of accounts whose figures were drawn from the extremes. The price and the slow wait stayed
finite and positive.
