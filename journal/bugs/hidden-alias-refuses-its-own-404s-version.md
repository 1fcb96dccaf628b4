# hidden-alias-refuses-its-own-404s-version: a hidden alias gave 503 to a client that sent its 404's version back

**Found by** an independent check of the fixes.

**Showed.** With no fault, for good.

**Cause.** The hidden record was tested against the least version before it was hidden.

**Fix.** One place hides it first, with an origin or without. A publisher's deletion is also kept while the bucket has fetched files, which it may hide.

**Test.** `TestAURLThatMovesBetweenAQuerysRecordAndItsKeysNeverGoesBack` in `lab/e2e/buckets`. `TestADeletionIsNotForgottenWhileItMayHideWhatAnOriginLeft` in `internal/ledger/catalog`.

**Cost.** Such a bucket keeps a row for each deleted name, as one with an origin does.
