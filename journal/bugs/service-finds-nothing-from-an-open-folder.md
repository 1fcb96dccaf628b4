# service-finds-nothing-from-an-open-folder: `openat` found nothing

**Found by** an independent tester working from specifications and other systems' public reports.

**Showed.** Every name under `os.OpenRoot("/objects")` was absent.

**Cause.** The engine gives such names a leading slash.

**Fix.** It is dropped. Reads from an open `/` reach `/objects` too.

**Test.** `TestCallsCommitOnlyForTheirCallers` in `lab/e2e/services`.

**Cost.** None.
