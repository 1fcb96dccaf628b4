# evicted-query-takes-its-readers-back: once an origin was gone, a query's readers went back to the key's version

**Found by** reading the code.

**Showed.** A publish at the quota evicted the query's answer.

**Cause.** Such answers made way though they could not be fetched again.

**Fix.** From format 5, one that is later than its key's file [stays as long as that does](../gone-origins.md).

**Test.** `TestTheAnswersToQueriesOutlastTheirOriginThoughTheirRoomIsNeeded` in `internal/ledger/catalog`.

**Cost.** It counts toward the quota until its key is published or deleted.
