# get-to-a-pipe-holds-the-whole-file-in-memory: `get` to standard output needs memory for the whole version

**Found by** an independent tester.

**Showed.** It took over twice the size of a version of 300 MB, before it wrote a byte.

**Cause.** For standard output, a FIFO or a device, the command reads into a buffer, and not into a file.

**Open.** No fix has been tried.

**Test.** `TestKnownIssueAGetToStandardOutputNeverHasAllOfALargeVersionInMemory` in `internal/cli` is expected to fail.
