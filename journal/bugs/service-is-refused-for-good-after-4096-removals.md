# service-is-refused-for-good-after-4096-removals: a folder with many removals refused every write

**Found by** an independent tester of services and private content.

**Showed.** `MkdirAll` and one write got 502.

**Cause.** The ledger tested a folder's existence by stepping over its deletions.

**Fix.** It tests one file that exists, or a row that says when the folder was last filled. The box's own look still ends at 50,000 deletions.

**Test.** `TestACallMayWriteInAFolderThatHasHadMoreRemovalsThanTheLedgerLooksThrough` in `internal/service/transact`.

**Cost.** A row is written for each writable folder above a new file.
