# upgrade-splits-the-rover: after a rolling upgrade, a version's holders disagreed on which of them was the rover

**Found by** an independent check of the fix for [claimed-demand-draws-the-floor](claimed-demand-draws-the-floor.md), which caused it.

**Showed.** A box was drained while nine were being upgraded from 903b918. Steady demand then drew no floor copy of 9 of its 43 versions in 75 s with the voters upgraded last, and of 1 with them first.

**Cause.** Each box worked the marks out as it applied an entry, and an old box worked out none. Once upgraded, it took the lack of marks to mean the last name. So two holders each took the other for the rover, or each itself.

**Fix.** Marks are the leader's word, as [lineages are](upgrade-splits-lineages.md). A renamed record always has them, so a box can tell that it has missed them, and an old leader's entry leaves none at any box.
A holder that has missed them follows no ordinary box's claim. When one has earned a move, it asks the leader, whose entry tells every box. A reader that has missed them tells all the holders of its demand.
Both runs then drew every version within 28 s.

**Test.** `TestBoxesThatWereUpgradedAtDifferentTimesNeverKnowDifferentRovers` in `internal/ledger/catalog`, `TestAHolderThatAsksIsToldWhoTheRoverIsOnce` in `internal/ledger/naming`,
and `TestHoldersThatDoNotKnowTheRoverAskBeforeAnyCopyMoves` in `internal/read/delivery`.

**Cost.** An entry of namings has one more field, which an old box passes over, and every renamed record has its marks. A version that was renamed before or during the upgrade may have to earn its first move twice.
Until the leader is upgraded, an upgraded holder moves no such version to an ordinary box. If the leader missed the marks too, the third name is the rover, so a copy that was drawn before then is not known for one.

**Attack.** An independent check upgraded six real networks from bfbcca63 amid deaths, drains, revocations and demand, with the voters first, last and mixed. Four stayed half upgraded for over five minutes. Every version came to rest on three boxes.
A reader that was still on the old build once drew only 22 of 30 versions in 45 s. By reading, it tells only the nearest copy of its demand, and an upgraded holder that is not the rover does not follow. The test in `catalog` fails if the leader's marks are not taken.
