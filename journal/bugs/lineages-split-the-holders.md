# lineages-split-the-holders: an upgraded box and an old one could name different holders after the same entries

**Found by** reading the fix for [holder-sponsors-accomplices](holder-sponsors-accomplices.md) beside 903b918.

**Showed.** Only in a test. A seventh name of one lineage was refused by an upgraded box, and 903b918 adds it. A seconding dropped the names of removed boxes, and 903b918 passes over it.

**Cause.** The fix changed what an entry does to a record's names.

**Fix.** Lineages have no say in that. The limit on a lineage is the leader's to test, before it makes the entry, and a seconding changes only lineages.

**Test.** `TestEveryBuildNamesTheSameHoldersAndTakesTheLeadersLineages` in `internal/ledger/catalog`. `TestALineageLeavesRoomForOthersUnlessTheyAreAllSilent` in `internal/ledger/naming` has the limit.

**Cost.** An old leader doesn't limit a lineage. One whose last entry is still on its way can let a lineage go over.

**Attack.** An independent tester found no split by reading, and no wrong number of copies after two upgrades with a death halfway, which filled no lineage. The first
test fails if the limit is put back where entries are applied, and the second if the leader's limit is dropped or raised by one.
