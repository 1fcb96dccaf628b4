# sigterm-breaks-off-forwarded-calls: a clean stop killed forwarded calls

**Found by** an independent tester of services and private content.

**Showed.** The charge was sent, and no order saved.

**Cause.** Only the ports' requests were waited for.

**Fix.** As the ports close, new forwarded calls are turned away as not run, and those in hand are awaited.

**Test.** `TestCallsCommitOnlyForTheirCallers` in `lab/e2e/services`.

**Cost.** A stop may take 9 s more.
