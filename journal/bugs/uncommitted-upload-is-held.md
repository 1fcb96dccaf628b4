# uncommitted-upload-is-held: a trusted box that missed the end of a failed upload holds its bytes for 30 days

**Found by** [an independent check of changed tests](../audits/changed-tests-restored.md).

**Showed.** With 0.2.0's rule for leftover files, 2 of the simulation's first 100 seeds fail.

**Cause.** After a start or a snapshot, an upload that never committed looks like a version that a rule released meanwhile, which must be held.

**Narrowed.** The ledger [writes off](../trash.md#what-a-holder-missed) each upload that it refuses or that is aborted, and each that a trusted holder has seen time out. Such a file is deleted.

**Open.** An upload with no entry, whose every trusted holder was off, is still taken for what a rule erased, and so is copied to a second site too, if any rule has erased anything since it began. Its publisher could report it, if that is running. To tell the two apart
in every case, the ledger would have to remember each upload that committed. No reader can get the file, and it makes way for any copy.

If no rule has erased anything since its ticket began, the ledger has proof already, and the file could be deleted. That would pass the test and leave the bug in any network with retention, so it was not built.
Ordinary holders see the end too, but a stolen one's word would then empty the trash.

**Test.** `TestABoxThatIsOffWhileAFailedUploadEndsHoldsNothingOfIt` passes. `TestAFailedUploadWhoseEndNoTrustedHolderSawIsNotHeld` is expected to fail. `lab/sim` excuses such a file only if a box had no time to see
the upload still open, and the ledger has not written it off.
