# stolen-box-test-hears-the-leader: a test of a forged ledger failed when its victim was never shown the forgery

**Found by** `.ci/run`, once. It did not show in 80 more runs.

**Showed.** `TestAStolenOrdinaryBoxCannotRewriteTheLedgerForABoxThatHearsOnlyFromIt` counted no forgery. Both of the victim's answers were right.

**Cause.** By reading, the test's own. The victim remembered only the thief, but came back at its old address, where the leader could call it first.

**Fix.** It comes back at a new address. What the test asserts is unchanged.

**Cost.** None.

**Attack.** An independent check read the change, and ran nothing. The assertions, limits and forgery are as they were, and a run with no forgery still fails, so the test is as strict. The old set-up did not ensure that the victim heard only from the thief.
