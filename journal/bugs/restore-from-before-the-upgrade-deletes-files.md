# restore-from-before-the-upgrade-deletes-files: upgraded holders deleted what voters that were put back to `903b918` had lost

**Found by** an independent check.

**Showed.** The trusted machines were put back, program and all, from a backup made before an upgrade. Once they had passed the ordinary boxes' position, those took their snapshot, and deleted all 40 files that had been acknowledged in between.

**Cause.** That build records no tenures, and with none the epoch was all that a box went by. [A ticket with no tenure](upgraded-files-have-no-tenure.md) was allowed for, and a catalogue with none was not.

**Fix.** If only one of the two has a tenure, the file is in doubt. And a box whose new catalogue has no tenure where its old one had one takes itself to have strayed, so it sets such files aside for good.

With no tenure on either side such files were still deleted, until [a further fix](restore-in-mid-upgrade-deletes-files.md).

**Test.** `TestAFileWithATenureIsNotDeletedOnTheWordOfACatalogueWithNone` in `internal/ledger`, which fails without either half of the fix.

**Cost.** Until the first election after an upgrade, failed uploads, and files whose release a box did not see, may be kept in doubt where they were deleted. They are set aside if the box was refilled meanwhile from one with no tenure.

**Attack.** An independent check reran the case, and all 40 files were set aside. The test failed with either half of the fix undone.
**What is open shows on real boxes** (restore-in-mid-upgrade-deletes-files): with only the ordinary boxes upgraded, 35 of 40 acknowledged files were deleted, in both of two runs.

**Since then,** [deleting only on proof](../delete-only-on-proof.md) has replaced `set-aside/`, `in-doubt/` and the signs of a restore, and their tests.
