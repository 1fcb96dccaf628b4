# set-aside-ledger-goes-by-its-position: a damaged history, and a log's entries after damage, were deleted without proof

**Found by** an independent check of [the deletions](../deletions.md).

**Showed.** By reading. With the record of progress lost too, any history of the first epoch removed the one that was set aside.

**Cause.** Only positions were compared, and a damaged history can't be compared in any other way.

**Fix.** Both stay until an operator removes them.

**Test.** `TestADamagedHistoryIsKeptWholeThoughALeaderHasConfirmedOneAsLong` and `TestFramesThatFollowADamagedOneAreKeptAndATornEndIsNot`.

**Cost.** The room of a catalogue, outside `--disk-mb`, each time that one is damaged.
