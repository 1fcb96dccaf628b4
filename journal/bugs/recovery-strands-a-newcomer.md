# recovery-strands-a-newcomer: a box whose join a recovery gave up stayed out of the roster

**Found by** an independent tester of the operator's tools.

**Showed.** A box joined on the voters' side of a cut, and those voters were lost. After the forced recovery it followed the ledger, but was in no list and never ready, until it was restarted.

**Cause.** A box announced itself once in each run.

**Fix.** It looks at its place in the roster again after each snapshot, which is how a box leaves a history that was given up. That also brings back a new address or disk.

**Test.** `TestABoxWhoseJoinARecoveryGaveUpComesBackIntoTheRoster` in `internal/ledger`, which fails without the fix.

**Cost.** None. As after a restart, the recovered ledger doesn't know [which join token the box came by](revoke-after-a-recovery-leaves-join-token.md), or what disk that allowed.

**Attack.** An independent tester twice had a recovery give up a join, beside a box that had been revoked and one that had been drained. The newcomer came back
by itself, and the other two stayed out.
