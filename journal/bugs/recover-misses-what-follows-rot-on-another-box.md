# recover-misses-what-follows-rot-on-another-box: a recovery gave up entries that a running box had behind a bad byte

**Found by** an independent attack on [the fix of rotten logs](rotten-logs-are-cut-off-and-lose-versions.md).

**Showed.** Two voters were lost, and the only other box with the last 20 publishes had restarted with rot in an earlier entry. The recovering box had that entry, and gave up all 20.

**Cause.** A recovery takes entries, and gives none, so the other box can't get past its damage.

**Fix.** It asks each box that once had more for what that has behind the damage.

**Test.** `TestARecoveryKeepsWhatFollowsAnotherBoxsRottenEntry` in `internal/box`.

**Cost.** None.
