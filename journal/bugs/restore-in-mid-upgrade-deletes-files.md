# restore-in-mid-upgrade-deletes-files: holders with no tenure deleted what restored voters with none had lost

**Found by** an independent check. It is what was left of [restore-from-before-the-upgrade-deletes-files](restore-from-before-the-upgrade-deletes-files.md).

**Showed.** Only the ordinary boxes had been upgraded from `903b918`, so there had been no election. The trusted machines were put back from a backup. 35 of the 40 files that had been acknowledged in between were deleted.

**Cause.** With no tenure in the label and none in the catalogue, a box took the two histories for one.

**Fix.** Entries that a box takes continue its history, so only a snapshot or a lost ledger can take it to another. If it has no tenure to judge either by, it takes itself to have strayed.
Its earlier files with no tenure are then set aside if the catalogue lacks them, unless it has seen their release.

**Test.** `TestAFileWithNoTenureIsKeptIfItsCatalogueIsReplacedByAnotherWithNone` in `internal/ledger`, which fails without the fix.

**Cost.** A box that takes a snapshot, or loses its ledger, before the first election after its upgrade sets aside the files whose release it has missed. The operator must delete them.

**Attack.** An independent check saw the test fail with the fix undone. On real boxes whose upgrade replayed no election, all 40 files were set aside, and 34 were deleted with the fix undone.
**It found kill-at-a-snapshot-forgets-the-break:** the break is noted only after the snapshot is in place. Holders that were killed in between deleted all 40, in three runs of three.

**Since then,** [deleting only on proof](../delete-only-on-proof.md) has replaced `set-aside/`, `in-doubt/` and the signs of a restore, and their tests.
