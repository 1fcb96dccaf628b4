# old-sponsor-admits-a-used-named-token: after a recovery, a used token for one name admitted another machine through a box of an earlier build

**Found by** an independent check of [the fix](recovery-forgets-a-join-tokens-uses.md) that missed it.

**Showed.** A recovery gave up the join of a `--trusted --name` token. Another machine then joined with it at a trusted box of the earlier build, though the leader was new.

**Cause.** The box that is asked tells the leader that a token is for one name, and an earlier one does not.

**Fix.** It now says when a token is for any name. The leader takes silence for a token that may have been used up.

**Test.** `TestARecoveryEndsTheJoinTokensWhoseUsesItMayHaveGivenUp` in `internal/ledger/catalog`, whose named token now comes as an earlier build sends it, and which fails without the fix.
Its other tokens, and those of `TestRevokingABoxWhoseJoinWasGivenUpEndsEveryTokenThatItCouldHaveComeBy`, now say that they are for any name, as real ones do.

**Cost.** A join has another field in place of the last. After a recovery, a box of an earlier build admits no newcomer by any token from before it.

**Attack.** An independent check reran the case on mixed builds: both used tokens were refused, and boxes that lost their disks came back. By reading, only the leader judges a token, and its verdict is in the log, so builds can't split over it.
The test fails when silence is taken for any name. The changed fixtures are as strict: every verdict is the same, and each token says what a real one would.
