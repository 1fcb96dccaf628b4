# old-disk-never-polls-old-builds: a sole voter's old disk led on one upgraded box's word, with later heads in reach

**Found by** an independent check of the fix for [old-disk-forgets-an-old-builds-head](old-disk-forgets-an-old-builds-head.md), which missed it. It is older than that.

**Showed.** A recovered sole voter was put back from an image. One far box was behind and upgraded, and those that were ahead ran `903b918`. It led, denied an acknowledged name, and gave out lower numbers.

**Cause.** It polled the boxes that can't show their heads only if no far box had shown one.

**Fix.** It polls each of the boxes that it asked, if that showed none.

**Test.** `TestNorWhileOneThatIsBehindHasBeenUpgraded` in `internal/ledger` fails without the fix. The case passes.

**Cost.** Such a voter starts up to 2 s later, if a box that it asks is silent.

**Attack.** An independent check saw the test fail without the fix. On real boxes a recovered sole voter, restarted five times, took a write within 0.5 s, but once after 3.4 s with a box paused (at most 1.4 s on `3bf9247d`). It did not rerun the case with old builds.
The fix loosened `TestACopyOfARecoveredDiskDoesNotLeadOldBuildsThatAreFurtherOn` to take any reason for waiting. That is less strict: with all polling taken out it passed, where the old assertion failed, though two other tests caught that. The old assertion passed 140 runs of 140 with the fix, so it was not shown to be wrong.

**Since.** No box polls those builds, and these tests are gone with that code.
