# retry-is-refused-once-a-rollback-takes-its-rule: the retry of a saved order got 405

**Found by** an independent tester of guards and services.

**Showed.** A rollback took the path's rule, and the retry with the same `Idempotency-Key` got 405.

**Cause.** Only a request that the present rules led to a service was looked up among the receipts.

**Fix.** A keyed request at a site that no rule leads is offered to the services, which answer only if its path has a receipt. While an earlier try holds the lease to send, a call that has no service gets 503, and not 404 or 405.

**Test.** `TestCallsCommitOnlyForTheirCallers` in `lab/e2e/services`: "a retry gets its answer once its path has no rule".

**Cost.** At a private site, the retry's link must cover the whole bucket, since the module is no longer known.
