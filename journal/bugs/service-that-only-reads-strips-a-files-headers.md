# service-that-only-reads-strips-a-files-headers: opening a file published it again

**Found by** an independent tester of the fixes.

**Showed.** `O_RDWR` with no write made a version.

**Cause.** Every draft was committed.

**Fix.** Only one that was edited or moved is.

**Test.** `TestCallsCommitOnlyForTheirCallers` in `lab/e2e/services`.

**Cost.** None.
