# small-file-system-keeps-nothing: an empty trusted box had no room for kept or held copies

**Found by** an independent tester of the core.

**Showed.** With 256 MB file systems and `--disk-mb 2000`, nothing that a rule released was held.

**Cause.** The room for demand was a fifth of the claimed disk, which was more than the real one.

**Fix.** It shrinks with the limit.

**Test.** `TestAFileSystemThatIsSmallerThanTheLimitStillHasRoomForKeptCopies`.

**Cost.** None.
