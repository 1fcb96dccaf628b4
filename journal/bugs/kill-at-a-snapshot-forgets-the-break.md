# kill-at-a-snapshot-forgets-the-break: a box with no tenure that died as it took a snapshot deleted what restored voters had lost

**Found by** an independent check of the fix for [restore-in-mid-upgrade-deletes-files](restore-in-mid-upgrade-deletes-files.md).

**Showed.** In that case, each holder was killed as soon as a snapshot had replaced its catalogue. All 40 acknowledged files were then deleted.

**Cause.** The box noted that it had strayed only after the replacement. At the next start nothing showed that there had been one.

**Fix.** It looks for the tenure in the snapshot itself, and syncs the note before the replacement.

**Test.** `TestABoxWithNoTenureThatDiesAsItTakesASnapshotRemembersTheBreak` in `internal/ledger`, which fails without the fix.

**Cost.** One sync, at a box with no tenure. The note stands if the replacement then fails, so more may be set aside. A box that can't write `progress` warns and goes on, and is as exposed as before.

**Attack.** An independent check killed four real holders just after the replacement, with and without a slow sync, and in a third run just before it. Each time all 40 files were set aside. The build before, killed just after, deleted all 40.
The test fails with the fix undone, and with only the saving of the note removed. The older test only had a function split in two. No power was cut, so the sync itself was only read. Nothing was found.

**Since then,** [deleting only on proof](../delete-only-on-proof.md) has replaced `set-aside/`, `in-doubt/` and the signs of a restore, and their tests.
