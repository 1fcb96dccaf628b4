# upgrade-gives-a-recoverys-files-to-demand: after an upgrade, files that an earlier forced recovery had put in doubt were deleted for demand copies

**Found by** an independent check of [the fix](power-cut-ends-demand-copies.md) that caused it.

**Showed.** In a network over a day old, a recovery brought back a lifted rule, and 130 versions went into doubt. It was upgraded, and clients read until a demand copy was refused. In two runs, 4 and 6 versions were then on no disk.

**Cause.** A recovery's tick is a new field, which is zero where an earlier build recorded the recovery. So a release after the network's first day seemed far from it, and was taken to follow a mere power cut.

**Fix.** One function tells a recovery's tick, for every rule that needs it. It also reads the tenure that the recovery ended, where the earlier build noted that.

**Test.** `TestARecoveryThatAnEarlierBuildRecordedIsNearTheReleasesThatFollowIt` in `internal/ledger/catalog`.

**Cost.** None.

**Attack.** An independent check saw the test fail without the fix, and read the change. It found nothing, and ran nothing on real boxes.

**Since then,** [deleting only on proof](../delete-only-on-proof.md) has replaced `set-aside/`, `in-doubt/` and the signs of a restore, and their tests.
