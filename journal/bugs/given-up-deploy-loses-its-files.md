# given-up-deploy-loses-its-files: a day after a forced recovery, the files of a deploy that it gave up were deleted

**Found by** an independent tester, by reading.

**Showed.** Only in tests. The history that was kept had a deploy's staged files, and not the entry that made them a release. A day later their holders were told that the bytes would never be wanted.

**Cause.** A staged file that no deploy claims in a day is released. That goes by an absence, and the history had lost its end.

**Fix.** If there has been a recovery or a restore since the file was staged, the ledger notes its upload as it releases the record. Holders then set the file aside, also if they hear of it by a snapshot.

**Open.** Voters that are put back from images leave no sign. If no box has the deploy's entry either, and the operator gives no sign within the day, the files are still deleted.

**Test.** `TestAStagedFileIsNotTakenForAbandonedIfItsDeployMayHaveBeenLost` in `internal/ledger`, and `TestAStagedFileWhoseDeployMayHaveBeenGivenUpIsSetAside` in `internal/custody/repair`, which fail without the fix.

**Cost.** A small row for each such file, for good. The files of a deploy that really was abandoned in the day before are set aside too. A box on an earlier build still deletes its copy.
