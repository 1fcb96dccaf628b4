# fleet-cannot-join: boxes that joined at once by one token queued until most timed out

**Found by** an independent check of the fix for [upgrade-splits-the-roster](upgrade-splits-the-roster.md).

**Showed.** In simulated time, over links of up to 80 ms, 250 boxes took 42 s to join. Of 1,000, 203 had joined after two minutes. A token with no limit did no better. None was overdrawn.

**Cause.** The leader vetted one token's joins one at a time, at two commits each. The join at the head of the queue had waited longest, so its asker often gave up halfway.

**Fix.** The leader vets in rounds. After one empty entry it takes all the joins that wait, up to 256, for as long as their token has room for every one of them or is spent already.

**Test.** `TestAFleetThatJoinsAtOnceOverLongLinksIsAdmitted` in `internal/ledger`, which fails without the fix. It also shows that a limit is met exactly.

**Cost.** None.

**Attack.** An independent tester twice had 24 real boxes join at once by a token for ten, and killed the leader within a second. Exactly ten were admitted, and
every voter listed the same ten.
