# restore-calls-lost-versions-whole: a restore called versions whole that were on no disk

**Found by** an independent tester of the operator's tools.

**Showed.** Files had been removed under running boxes. The restore sent nothing, and exited 0.

**Cause.** Holders answered from memory.

**Fix.** Each named holder reads and hashes its copy.

**Test.** `TestARestoreBringsBackFilesWhoseLossNoBoxHasNoticed` in `lab/e2e/backup`.

**Cost.** Each pass of a restore reads every floor copy.
