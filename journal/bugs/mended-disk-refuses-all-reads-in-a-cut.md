# mended-disk-refuses-all-reads-in-a-cut: a box refused reads though its disk had recovered

**Found by** an independent tester of the ledger.

**Showed.** 503 for the whole of a cut.

**Cause.** Only another box could bring the missed entry again.

**Fix.** The box keeps the run, and tries it each second.

**Test.** `TestAReplicaRecordsWhatItMissedOnceItsDiskRecoversThoughNobodySendsItAgain`.

**Cost.** None.
