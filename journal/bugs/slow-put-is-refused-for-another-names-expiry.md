# slow-put-is-refused-for-another-names-expiry: a put with no rival was told that another came first

**Found by** an independent attack on the ledger's fixes.

**Showed.** Uploads of new names over a thin link got 503 if they outlasted their bucket's expiry.

**Cause.** A fence that is held back was tested against the last write that the whole bucket had forgotten.

**Fix.** Names share 4,096 such rows, by their hashes. One can still be refused for another that shares its row, which is likely once thousands have come and gone during its upload.

**Test.** `TestAnotherNamesExpiryDoesNotTurnBackAWriteThatWasHeldUp` in `internal/ledger/catalog`.

**Cost.** Up to 4,096 rows in a bucket that forgets names.
