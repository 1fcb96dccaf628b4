# evicted-query-takes-its-readers-back: once an origin was gone, a query's readers went back to the key's version

**Found by** reading the code.

**Showed.** A publish at the quota evicted the query's answer.

**Cause.** Such answers made way though they could not be fetched again.

**Fix.** From format 5 they stay, like all else that was pulled. An independent attack showed that nothing could then free their room, or take one down. So a purge now releases them, and `rm` finds their key. That deletion is not forgotten while it hides them.

**Test.** `TestTheAnswersToQueriesOutlastTheirOriginThoughTheirRoomIsNeeded` and `TestOnceTheOriginIsGoneAPurgeReleasesTheAnswersToQueries` in `internal/ledger/catalog`.

**Cost.** They count toward the quota, so that publish gets 507 until they are purged. A purge spares one until its key has been published or deleted since.
