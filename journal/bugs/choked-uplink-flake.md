# choked-uplink-flake: a test of a choked uplink had a data race of its own

**Found by** the race detector, in `.ci/run`.

**Showed.** `TestReadersWhoChokeAnUplinkWaitTheirTurnAndAreNotAskedForTwice` failed now and then, along with the tests that ran beside it.

**Cause.** It read its uplink's clock without the lock under which late chunks were still moving it.

**Fix.** It takes the lock. What it asserts is unchanged.

**Cost.** None.

**Attack.** An independent check read the change. The limit, the load and the timing are as they were.
