# undated-after-an-ack: a new leader acknowledged writes before it had logged the date

**Found by** the independent reviews of `903b918`.

**Showed.** A box that had restarted, and had since had a lease and a publish acknowledged, refused a good signed link for the
whole of a cut.

**Cause.** After an election the leader waited for every voter's clock, up to a second, before it proposed the date. Meanwhile it
took proposals and confirmed leases.

**Fix.** A new leader takes no proposal until it has read the clocks and put the date in its log, and confirms no lease until that
is committed. It waits only for a majority that agree, so a dead voter doesn't slow it.

**Test.** `TestWhoeverHasHeardFromANewLeaderHasHeardTheDate` in `internal/ledger`, which fails without the fix. The case passes.

**Cost.** One round trip more before the first write and the first lease after an election, or a second if no majority of the
clocks agree and a voter is silent.

**Attack.** An independent check let a new leader confirm leases without waiting for the date, and the test noticed in only 3 runs of 20.
It added `TestANewLeaderConfirmsNoLeaseUntilItHasReadTheClocks`, which noticed in 18. The case passes.
