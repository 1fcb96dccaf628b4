# trash-that-is-deleted-by-hand-comes-back: files that an operator deleted were called corrupt, and copied back

**Found by** an independent tester of storage.

**Showed.** Three boxes were emptied a minute apart, and all 30 files came back.

**Cause.** The scrub took a missing file for rot.

**Fix.** A file that is in the trash's index, and not in its folder, was taken away. The box declines offers of it, except from a box that is being drained.

**Test.** `TestTrashThatIsDeletedBoxByBoxStaysAway` and `TestABoxWhoseOperatorHasDeletedOneTrashFileStillTakesOthers`.

**Cost.** The folder is counted now and then, for a fiftieth of the time at most.
