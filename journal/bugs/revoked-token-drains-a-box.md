# revoked-token-drains-a-box: a token that had been revoked drained a voter that was starting on an empty disk

**Found by** an independent tester of the operator's tools.

**Showed.** The first admin token was revoked, and a voter's data disk was replaced. While it started, that token had it drained, and it left the roster.

**Cause.** Only orders to the whole network waited for the ledger before they checked a token. An empty catalogue has no revocations.

**Fix.** A drain waits for a leader's word too. At the admin port, a box that lacks entries which it once had takes no token at all, but for
`/v1/health` and `/v1/status`, without which an operator could not learn what it waits for. Those two first wait for any entries that are on their way.

**Test.** `TestABoxThatIsOutOfTouchIsNotDrained` and `TestABoxThatHasLostEntriesTakesATokenOnlyToSayWhatIsWrong` in `internal/frontend/admin`, which fail without the fix.

**Cost.** Such a box has no console, `fsck` or profiles until it has caught up. One that can't catch up still tells a revoked token its health and its view of the roster.

**Attack.** An independent tester sent a revoked token with ten kinds of request to a voter whose disk was empty, old or emptied under it, in a cut and out of one.
Only `/v1/status` took it, in the cut, as the cost says, and both tests fail without the fix. Apart from this fix, a drain whose cancel got 503 but took effect left its box refusing every copy.
