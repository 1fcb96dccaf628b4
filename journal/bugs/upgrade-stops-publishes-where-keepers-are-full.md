# upgrade-stops-publishes-where-keepers-are-full: the 507 came before its way out

**Found by** an independent tester of upgrades and drains.

**Showed.** With full keepers, every publish got 507 until the last box was upgraded. The fix for unkept publishes caused it.

**Cause.** `--allow-unkept` needs format 5, and the refusal began with the program.

**Fix.** The refusal for lack of room begins with format 5.

**Test.** `TestFullTrustedHoldersRefuseNoPublishUntilAnUpgradeLetsBucketsAllowThat`, in `internal/custody/keep`.

**Cost.** Until the upgrade has finished, a publish that no keeper has room for is acknowledged, as before it.
