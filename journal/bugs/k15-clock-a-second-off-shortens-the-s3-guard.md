# k15-clock-a-second-off-shortens-the-s3-guard: a fast clock ended the guard on ranges early

**Found by** an independent check of the promises.

**Showed.** A bare range was served after 7.2 s of 8. A box that had restarted also refused for too long.

**Cause.** The guard went by dates.

**Fix.** It is deleted, with its clocks: see [its replacement](k14-s3-download-joins-two-versions.md).

**Test.** `TestAnyBoxRefusesABareLaterRangeHoweverLongAgoItsNameWasOverwritten` in `internal/frontend/s3`.

**Cost.** None.
