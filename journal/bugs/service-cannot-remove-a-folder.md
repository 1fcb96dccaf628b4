# service-cannot-remove-a-folder: a removed folder stayed

**Found by** an independent tester working from specifications and other systems' public reports.

**Showed.** `os.RemoveAll` failed, and the parent still listed it.

**Cause.** `Rmdir` noted nothing.

**Fix.** It is noted. A file over a folder is listed once, and its removal shows the folder again.

**Test.** `TestCallsCommitOnlyForTheirCallers` in `lab/e2e/services`.

**Cost.** None.
