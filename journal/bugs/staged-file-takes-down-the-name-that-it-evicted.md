# staged-file-takes-down-the-name-that-it-evicted: a deploy that never ended made an origin's name 404 a day later

**Found by** an independent tester of the ledger, by reading.

**Showed.** In a test of the catalogue. The staged file also stayed for good.

**Cause.** Its entry evicted the name's fetched version, and left a deletion with the same number. At the end of the file's day, that was taken for a name which a release had dropped.

**Fix.** From format 5, a deletion is never taken for one. A release by that number, as a refused deploy makes, discards the file and not the deletion: an independent attack showed that on real boxes.

**Test.** `TestAFileThatEvictsItsOwnNameAndIsNeverDeployedTakesNothingDown` in `internal/ledger/catalog`.

**Cost.** None.
