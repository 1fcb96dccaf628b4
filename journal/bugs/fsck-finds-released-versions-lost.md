# fsck-finds-released-versions-lost: `fsck` counted a version as lost that had just been released

**Found by** reading the fix for [its count of short ones](fsck-fails-for-released-versions.md).

**Showed.** Among simulated boxes: one lacked its file of a version, and had yet to hear of its release. Its check listed the version as lost. It was not tried on real boxes.

**Cause.** The other holders had deleted their files, so none was found. The losses were counted before the check caught up with the ledger, and it did not catch up for their sake.

**Fix.** A check catches up if it has found any loss, and then counts and lists those that the catalogue still has.

**Test.** `TestACheckDoesNotFindAVersionLostThatOnlyItsBoxHasYetToRelease` in `internal/custody/repair`, which fails without the fix.

**Cost.** Such a check takes a round trip more, or up to 4 s with no leader. `status` and the log ask no leader, so they may still show such a version until the box hears of the release.

**Attack.** An independent check saw the test fail without the fix. A real box that had lost files, and was down while they were released, was checked as soon as it started, 6 times, and spoke of no loss. The build before did twice, though it exited 0. True losses were still listed.
