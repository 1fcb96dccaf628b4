# rollback-brings-back-a-file-removed-meanwhile: a rollback undid a takedown that came while it ran

**Found by** an independent tester of the clients.

**Showed.** 6 of 10 acknowledged takedowns were undone.

**Cause.** The removed names were worked out once. A rollback that was turned back was proposed again with the same files.

**Fix.** They are part of the caller's check, which runs before each proposal. If they have changed, the rollback begins again.

**Test.** `TestAnAssumptionThatFailsInMidCommitIsReportedOnceTheChangeCanNoLongerHappen` in `internal/ledger`, and `TestARollbackLeavesOutAFileThatIsRemovedWhileItRuns` in `lab/e2e/gate`.

**Cost.** A second pass over the release's names.
