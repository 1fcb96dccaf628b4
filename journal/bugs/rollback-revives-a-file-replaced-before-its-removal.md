# rollback-revives-a-file-replaced-before-its-removal: a rollback served a file that had been overwritten and removed

**Found by** an independent tester of the gate.

**Showed.** After a deploy, a `put`, an `rm`, another deploy and a rollback, the first file was served.

**Cause.** A later release called a deletion off unless that directly followed the file.

**Fix.** Only the deletion of another release's file is called off.

**Test.** `TestARollbackKnowsOfATakedownWhateverWasPublishedInItsPlace` in `internal/ledger/catalog`.

**Cost.** None.
