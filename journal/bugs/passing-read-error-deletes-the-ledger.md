# passing-read-error-deletes-the-ledger: one failed read cost each box its ledger

**Found by** an independent tester of disk faults.

**Showed.** After a moment of EIO on shared storage, no box had a ledger, and `recover` found none.

**Cause.** One EIO counted as damage. The catalogue's root was renamed, and the next start deleted the log, which no longer joined it.

**Fix.** `durable.Insist` calls a file damaged only if it fails for 5 s on a disk that can write and read another. A running box waits for its disk. What is damaged at a start is moved whole to `ledger/aside-*`, and stays until the box has caught up, or takes it back.

**Test.** `TestOnlyAFileThatGoesOnFailingOnAWorkingDiskIsCorrupt`, `TestADamagedHistoryIsKeptWholeUntilALeaderHasConfirmedOneAsLong`, `TestBoxesThatAllSetTheirLedgersAsideTakeThemBackOnceTheFaultHasPassed`.

**Cost.** A bad sector delays a start by 5 s. What was set aside takes room until the box has caught up, and for good after a recovery.
