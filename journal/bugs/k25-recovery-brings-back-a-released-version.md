# k25-recovery-brings-back-a-released-version: a version whose release a recovery had given up was served as current

**Found by** the project's own list of assumptions, and shown by an independent tester of the promises.

**Showed.** It was the newest again, unmarked, before the operator had confirmed anything.

**Cause.** No box that is left can know of the release, and nothing said so.

**Fix.** A recovery records whether it may have given anything up: three boxes were silent or empty, or one is known to have had more. If so, versions from before it are marked stale until `confirm-recovery`. The release itself can't be brought back, and must be given again.

**Test.** `TestWhatARecoveryMayHaveBroughtBackIsMarkedStaleUntilItIsConfirmed` in `internal/box`.

**Cost.** After any recovery, a read of an earlier version that misses the ready answers looks up one setting.
