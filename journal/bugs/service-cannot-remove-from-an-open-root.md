# service-cannot-remove-from-an-open-root: a service could not move or remove a file through an open `/`

**Found by** an independent check of the fixes for services, by reading.

**Showed.** Those calls failed, where opening the file worked.

**Cause.** The root passed only open, stat and mkdir on to `/objects`.

**Fix.** It passes all of them on.

**Test.** `TestCallsCommitOnlyForTheirCallers` in `lab/e2e/services`.

**Cost.** None.
