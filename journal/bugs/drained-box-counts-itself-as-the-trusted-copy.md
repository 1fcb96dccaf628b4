# drained-box-counts-itself-as-the-trusted-copy: an upload outlasted its box's drain

**Found by** an independent tester of upgrades and drains.

**Showed.** Uploads got 201 with their only trusted copy on a box that could be switched off.

**Cause.** Only the start of a kept copy asked whether the box was leaving.

**Fix.** That is asked after the copy is in place, and another keeper then takes it.

**Test.** `TestAnUploadThatOutlastsItsBoxsDrainIsKeptByAnother`, in `internal/custody/keep`.

**Cost.** None.
