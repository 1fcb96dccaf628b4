# full-lineage-stops-a-drain: five dead holders that were not revoked stopped a drain

**Found by** an independent check of the fix for [holder-sponsors-accomplices](holder-sponsors-accomplices.md).

**Showed.** Five ordinary holders of one version died, the first two together. A drain of one of its holders then did not end in two minutes, though empty boxes were there.

**Cause.** The one survivor named every later holder, nobody was left to second them, and the dead stay named. At six names the lineage was full.

**Fix.** The limit keeps room for the other lineages, so it holds only while one of those answers. The ledger can't tell a survivor from a thief, so the leader calls the
names itself when a lineage is full. If no other answers, that lineage may have any place but the last. To lift the limit for a drain was tried first, and dropped: a stolen box can say that it is draining.

**Test.** `TestADrainEndsThoughTheDeadHaveFilledALineage` in `internal/custody/repair`, and `TestALineageLeavesRoomForOthersUnlessTheyAreAllSilent` in `internal/ledger/naming`.

**Cost.** Such a name waits for a second request. The leader calls each box at most once a minute, and at most 1,024 in that time. While it hears neither honest holder, a stolen one
with more than five accomplices can leave them one free place, where it was four. The accomplices still count as one copy. [Eight dead names stop a drain](dead-names-stop-a-drain.md) until one is revoked. Before lineages it was nine.

**Attack.** An independent tester drained a holder after seven deaths, and after five with the leader killed during the drain. Both ended within 20 s, and when the five
came back the version was on three boxes again. Both tests fail without the fix. No stolen box was tried.
