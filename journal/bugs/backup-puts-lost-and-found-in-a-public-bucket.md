# backup-puts-lost-and-found-in-a-public-bucket: a backup copied `lost+found` to a public store

**Found by** an independent tester of the operator's tools.

**Showed.** It exited 0, and a private file could be read with no key.

**Cause.** The check went over the buckets that have settings, and that one has none.

**Fix.** It asks of each record's bucket too.

**Test.** `TestNoPrivateNameOrByteReachesAPublicStore` in `internal/custody/backup`.

**Cost.** One more pass over the records.
