# retry-gets-404-once-its-modules-path-is-writable: the retry of a saved order got 404

**Found by** an independent tester of clients.

**Showed.** The operator widened `--writable` to a prefix that had the module.

**Cause.** The module's place was refused before the receipts were looked at.

**Fix.** `unlessRetry` comes before every refusal of a call that has no service to run.

**Test.** `TestCallsCommitOnlyForTheirCallers` in `lab/e2e/services`: "a retry gets its answer once its module is writable".

**Cost.** None.
