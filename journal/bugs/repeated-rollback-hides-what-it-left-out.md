# repeated-rollback-hides-what-it-left-out: a repeated rollback named no removed files

**Found by** an independent tester.

**Showed.** After a lost answer, the command did not say which files were left out.

**Cause.** A repeat was answered with only the release's number.

**Fix.** The catalogue keeps the files that the rollback was aiming for, until the next release.

**Test.** `TestARollbackRemembersWhatItLeftOut` in `internal/ledger/catalog`.

**Cost.** One more list of files for such a bucket.
