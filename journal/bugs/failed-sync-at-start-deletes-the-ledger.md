# failed-sync-at-start-deletes-the-ledger: two starts with a failing fsync deleted an intact ledger

**Found by** an independent tester of disk faults.

**Showed.** No disk had a byte of ledger left.

**Cause.** EIO from fsync counted as damage, and a second setting aside removed the first.

**Fix.** A failed write or sync only stops the start. Nothing that was set aside makes way for anything else.

**Test.** `TestStartsWhileEverySyncFailsCostNoBoxItsLedger` in `lab/e2e/disks`.

**Cost.** None.
