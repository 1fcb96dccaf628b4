# refused-backup-leaks-private-catalogue: a backup that refused a public store had already put the catalogue there

**Found by** an independent tester of the operator's tools.

**Showed.** Private names and their headers could be read with no key.

**Cause.** Pages were saved as they came, and privacy was checked after the last.

**Fix.** Pages and entries go into a scratch catalogue first, and are saved only once the check has passed them.

**Test.** `TestNoPrivateNameOrByteReachesAPublicStore` in `internal/custody/backup`.

**Cost.** `$TMPDIR` needs room for the catalogue twice.
