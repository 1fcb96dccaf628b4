# forged-name-test-gets-503: the test of a forged ledger failed on crowded cores

**Found by** a run of `internal/box` on a busy machine.

**Showed.** The forged name got 503, and not 404. With 24 such networks in one process on three cores, that came in 2 runs of 144, with no change of leader. One at a time, it came in none of 208.

**Cause.** A 404 must be confirmed in 1.5 s, here by way of the thief, the leader and another voter. Each waited its turn among the other tests' boxes. The times spread all the way up to that limit, which does not grow when a box is starved.

**Fix.** The test no longer runs beside the package's others. It asserts the same. The box is unchanged: one that can't tell in time must refuse.

**Test.** `TestAStolenOrdinaryBoxCannotRewriteTheLedgerForABoxThatHearsOnlyFromIt`.

**Cost.** A few seconds of that package's tests.
