# service-rewrite-keeps-the-old-files-gzip-header: plain bytes were served as gzip

**Found by** an independent tester of the fixes.

**Showed.** A file that one call renamed and then wrote afresh kept its `Content-Encoding`.

**Cause.** The fix for service-rename-strips-a-files-headers kept a draft's source though it had been emptied.

**Fix.** Emptying a draft ends that.

**Test.** `TestCallsCommitOnlyForTheirCallers` in `lab/e2e/services`.

**Cost.** None.
