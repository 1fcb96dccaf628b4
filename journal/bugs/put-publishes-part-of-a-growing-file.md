# put-publishes-part-of-a-growing-file: `put` saved the first part of a file that was still being written

**Found by** an independent check of the command line. It was a hole in the fix for [put-trusts-a-files-size](put-trusts-a-files-size.md).

**Showed.** A program wrote a 3 MB file line by line, and `put` began 20 ms in. It saved the first part and exited 0, in 39 runs of 40. With `< FILE`, it did so in every run.

**Cause.** A file that had grown just after it was measured looked like one under `/proc`, whose size is not its length. It was copied like a pipe, with no check. So was any file on standard input.

**Fix.** A regular file is treated alike however it was opened, and one that is copied must have the same size and time afterwards.
That left 9 of 40 on two cores, where the file did not change while it was read, since its writer was waiting for a core. So `put` also lets 100 ms pass from a file's last change before it reads. Then none was saved.
A writer that pauses for longer can't be told from one that has finished.

**Test.** `TestAFileThatGrowsJustAfterItIsMeasuredGivesNoBody`, `TestAFileOnStandardInputThatGrowsIsNeverSentWhole` and `TestAFileWhoseWriterIsOnlyWaitingForACoreGivesNoBody` in `internal/cli` each fail without their part of the fix.

**Cost.** A `put` of a file that has just been written takes up to 100 ms longer. A growing log is refused with `<` too, and can still be piped in.

**Attack.** On real boxes, an independent check had `put` refuse a slowly growing file in 20 runs of 20, and save 11 kinds of finished input, among them `/proc`, an empty file and standard input read in part. With the wait and the check after a copy taken out, the first and third tests failed; the second's part was not undone.
It found a sibling, [deploy-publishes-part-of-a-growing-file](deploy-publishes-part-of-a-growing-file.md): `deploy` released the first part of the same file and exited 0, in 20 runs of 20. Also, the fix had `put < FILE` leave the file's offset where it was, so a later command on the same input read it again. `put` now moves it to the end, which `TestAFileOnStandardInputIsNotLeftForTheNextCommandToReadAgain` checks.
