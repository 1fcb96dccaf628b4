# backup-copies-a-new-private-bucket-to-a-public-store: a bucket that became private during a backup went to a public store

**Found by** an independent review of the design, and a tester who tried it.

**Showed.** The backup exited 0, and the file could be read with no key.

**Cause.** Later entries were taken with no new check.

**Fix.** Each entry is judged at its own position, before its run or its files are saved.

**Test.** `TestNoPrivateNameOrByteReachesAPublicStore` in `internal/custody/backup`.

**Cost.** One unsigned request for each run.
