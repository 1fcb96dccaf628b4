# status-clean-after-a-new-disk: `status` and `fsck` found nothing wrong with a box that had just lost all its copies

**Found by** an independent tester of the operator's tools.

**Showed.** Three disks were replaced in turn, each once `/readyz`, `status` and `fsck` were content. For 9 s after each they were, with half the versions short. 14 of 200 were lost.

**Cause.** Only the other holders counted a version as short, and they notice at their next comparison. The box itself counted only those with no copy anywhere.

**Fix.** A box counts each version that it is named for and lacks, until it has the file, or finds the version whole without it. It reads its catalogue for that at once, and is not ready before.

**Test.** `TestABoxOnANewDiskShowsItsVersionsAsShortBeforeAnyOtherHasNoticed` in `internal/custody/repair`, which fails without the fix.

**Cost.** After a start or a snapshot, `/readyz` waits for one reading of the catalogue. Reads are served meanwhile.

**Attack.** An independent tester replaced three disks in turn in three more ways: with an old disk, with only `floor/` gone, and by emptying each under its running box.
Whenever `status` was content, none of 200 versions was short. The test fails without the fix.
