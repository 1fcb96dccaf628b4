# retry-runs-again-once-nothing-is-writable: a retry charged again

**Found by** an independent tester of services and private content.

**Showed.** After `--writable ''` the retry was run.

**Cause.** Receipts were sought only while something was writable.

**Fix.** They are sought first, whatever has become of the service or its powers.

**Test.** `TestCallsCommitOnlyForTheirCallers` in `lab/e2e/services`.

**Cost.** None.
