# put-trusts-a-files-size: `put` saved bytes that its file never had

**Found by** an independent tester of the clients and connectors, by reading. It was then shown on real boxes.

**Showed.** `put` of `/proc/version` saved 0 bytes, and exited 0. So did `put` of a 30 MB file that was overwritten
meanwhile, having saved part of each.

**Cause.** It sent as many bytes as the file's size had been when it was opened.

**Fix.** A file that doesn't end at its size is first copied, like a pipe. Any other has its last bytes withheld if its size
or modification time has changed, so the box publishes nothing. `deploy` refuses a file that doesn't end at the size that it
measured. A change that alters neither, as one through a memory mapping may, [has a fix of its own](put-misses-a-quiet-change.md).

**Test.** `TestPutSendsAllOfAFileWhoseSizeIsNotItsLength`, `TestAFileThatChangesWhileItIsReadIsNeverSentWhole` and
`TestDeployTakesNoFileThatHasGrownSinceItWasMeasured` in `internal/cli`, which fail without the fix.

**Cost.** A file that keeps growing, such as a log, is refused. It can be piped in.

**Attack.** An independent tester overwrote, truncated, lengthened and renamed over a 30 MiB file during `put` to a real box,
at three moments each, and put files from `/proc` and `/sys`. Each was refused or saved whole.
