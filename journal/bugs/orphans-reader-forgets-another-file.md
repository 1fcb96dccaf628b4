# orphans-reader-forgets-another-file: a floor file that was there left the box's index

**Found by** repeated runs of the unit tests: `TestEachOfAErasedUploadsFloorFilesIsHeld` failed 11 times in 400.

**Showed.** Of an upload's two floor files, only one reached the trash. The other stayed on the disk, unlisted and uncharged until the next start.

**Cause.** The box was reading the first as an orphan when it was moved. It took that for an operator's deletion, and forgot the upload's file, which by then was the second.

**Fix.** The floor looks for itself, under the upload's lock, and forgets only a file that is missing.

**Test.** `TestAFileThatHasTakenAnothersPlaceIsForgottenOnlyOnceItIsMissingToo`. The first test is unchanged, and passed 2,000 times.

**Cost.** One more `stat` of a missing orphan.
