# bad-sector-in-the-released-folder-frees-nothing: a damaged `released/`, `kept/` or `intents/` was never replaced

**Found by** an independent tester of custody.

**Showed.** Expired versions stayed in `floor/` for good. By reading, one bad sector in a segment also hid all of its intents.

**Cause.** The error of the listing was dropped. A segment was read whole or not at all.

**Fix.** A start sets any such folder aside, as it did `floor/`, and reads round a bad sector.

**Test.** `TestAFolderThatCannotBeListedAtAStartIsSetAsideForANewOne` and `TestABadSectorCostsOnlyTheSidecarsThatLieInIt`.

**Cost.** None.
