# rotten-logs-are-cut-off-and-lose-versions: one bad byte in each box's log lost versions

**Found by** an independent tester of sick disks.

**Showed.** After a restart of all, and a recovery, 35 of 80 names were 404. Each entry was sound on two disks.

**Cause.** Nothing after a log's first damage was used, and one bad sector spoilt a whole log that had been set aside.

**Fix.** A box that has less than it had, and no leader, replays every frame that is still intact, every 5 s. Other boxes give it the entries between.
An independent attack found two gaps, and both are mended: a recovery did not do the same, and nor did a box whose catalogue's root had rotted.

**Test.** `TestBoxesThatAllStartWithADifferentRottenEntryMendEachOther` and `TestBoxesThatAllStartWithARottenRootReplayTheirLogs` in `internal/ledger`, and `TestARecoveryKeepsWhatFollowsARottenEntryThatAnotherBoxHas` in `internal/box`.

**Cost.** None while there is a leader.
