# passing-shortage-deletes-held-files: a moment's lack of room deleted all that a rule had released

**Found by** an independent check of [the deletions](../deletions.md).

**Showed.** Another program filled the file system, or `--disk-mb` was mistyped, and `released/` was emptied within a second.

**Cause.** Held files were cut to their share of the present limit, at each tick and at each reservation.

**Fix.** A reservation takes only as many held bytes as it needs. Over their share they stop growing, and give way only after an hour.

**Test.** `TestTrashFilesOutlastAFileSystemThatIsFullForAMoment` and `TestTrashFilesOutlastALimitThatIsLoweredForAWhile`.

**Cost.** For that hour a box may be over a lowered limit, or refuse publishes on a full file system.
