# uncommitted-upload-is-held: a trusted box that missed the end of a failed upload holds its bytes for 30 days

**Found by** [an independent check of changed tests](../audits/changed-tests-restored.md).

**Showed.** With 0.2.0's rule for leftover files, 2 of the simulation's first 100 seeds fail.

**Cause.** After a start or a snapshot, an upload that never committed looks like a version that a rule released meanwhile, which must be held.

**Open.** The ledger forgets an upload's result with its ticket. To tell the two apart it would have to remember every released upload for 30 days, which was not tried. Deleting both is what 0.2.0 did, and [lost what a rule released](cut-off-keepers-delete-what-a-rule-released.md). No reader can get the file, and it makes way for any copy.

**Test.** `TestABoxThatIsOffWhileAFailedUploadEndsHoldsNothingOfIt` in `internal/custody/keep` is expected to fail. `lab/sim` excuses such a file only if its box had no time to see the upload still open.
