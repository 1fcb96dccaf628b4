# k14-s3-download-joins-two-versions: `aws s3 cp` saved a file that was never published

**Found by** an independent check of the promises.

**Showed.** It exited 0 with thirds that were old, new and new.

**Cause.** A bare range was refused only for 8 s, and only after a version that had stood for a minute.

**Fix.** Every bucket pins ranges unless it is told not to. A box that knows of no other version asks the leader first. What no box can see is in [the reference](../../docs/reference/s3.md#reads).

**Test.** `TestAnyBoxRefusesABareLaterRangeHoweverLongAgoItsNameWasOverwritten` in `internal/frontend/s3`.

**Cost.** A tool that sends no `If-Match` can't download an overwritten file in parts. With a key that can't publish, each such part costs a question to the leader.
