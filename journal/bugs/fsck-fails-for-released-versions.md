# fsck-fails-for-released-versions: `fsck` found versions below their floor that had just been released

**Found by** an independent tester of the operator's tools.

**Showed.** With no fault, and an origin bucket that kept making way, 35 of 128 checks failed with "needs repairs".

**Cause.** The other holders had applied a release and deleted their files, and the box that checked had yet to. It is a sibling of [revoke's](revoke-takes-released-versions-for-last-copies.md).

**Fix.** A check that has found any version short catches up with the ledger, and leaves out those that have gone.

**Test.** `TestACheckDoesNotFindAVersionShortThatOnlyItsBoxHasYetToRelease` in `internal/custody/repair`, which fails without the fix.

**Cost.** Such a check takes a round trip more, or up to 4 s with no leader. `status` asks nobody, so it may still count such a version for a moment.

**Attack.** An independent check saw the test fail without the fix. On real boxes, none of 118 checks failed while an origin bucket made way, though `status` counted too few copies 3 times.
With a holder paused, and again with every voter dead, `fsck` still failed for versions below their floor. It found nothing new.
