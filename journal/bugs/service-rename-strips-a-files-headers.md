# service-rename-strips-a-files-headers: a rename lost a file's headers

**Found by** an independent tester working from specifications and other systems' public reports.

**Showed.** `Content-Type` and `Content-Encoding` were gone.

**Cause.** A draft was only bytes.

**Fix.** It remembers the file that it began as, whose headers it keeps.

**Test.** `TestCallsCommitOnlyForTheirCallers` in `lab/e2e/services`.

**Cost.** None.
