# rollback-undoes-a-takedown-that-has-a-notice: a rollback replaced a notice with the file that was taken down

**Found by** an independent tester of the clients.

**Showed.** After `rm`, a `put` of a notice and a rollback, the removed bytes were served.

**Cause.** Only the name's newest record was looked at.

**Fix.** All its records since it last had that file are.

**Test.** `TestARollbackKnowsOfATakedownWhateverWasPublishedInItsPlace` in `internal/ledger/catalog`.

**Cost.** None.
