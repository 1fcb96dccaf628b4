# upgrade-splits-lineages: a death during an upgrade left versions on four boxes, or copied and deleted for ever

**Found by** an independent check of the fix for [holder-sponsors-accomplices](holder-sponsors-accomplices.md).

**Showed.** A box died while 13 were being upgraded from 903b918. Two minutes after the upgrade, 7 to 15 of 120 versions were on four boxes, and copies were still being made.

**Cause.** Each box worked lineages out as it applied an entry, and an old box worked out none. So a stand-in was a junior to the upgraded holders, and not to itself or
to the leader. The leader dropped its seconding as changing nothing, and a holder that restarted chose another box.

**Fix.** Lineages are the leader's word. Its entry has them for each record that it changes, and every box takes those first, unless a name has been added since.
An old leader's entry has none, and makes no junior. A leader also records a seconding that its own record doesn't need. It does that once, so a replay costs the sponsor nothing.

**Test.** `TestEveryBuildNamesTheSameHoldersAndTakesTheLeadersLineages` in `internal/ledger/catalog`, and `TestALeaderThatMissedALineageRecordsItsSecondingOnce` in `internal/ledger/naming`.

**Cost.** An entry of namings has one more field, which an old box passes over. A name that is added under an old leader counts as it did before lineages, at every box.
So does one that the leader applied before it was upgraded, from the record's next change. By reading, one case is left: under an upgraded leader two holders choose different stand-ins,
and one of those is still old. It doesn't know to move by lot, so a fourth copy stays until it is upgraded and [is told](fourth-copy-outlasts-an-upgrade.md).

**Attack.** An independent tester upgraded 13 boxes from 903b918 with a death halfway, once with the voters last and once with them first. All 120 versions came to rest
on three boxes both times. Each test fails without its part of the fix.
