# given-up-deploy-loses-its-files: a day after a forced recovery, the files of a deploy that it gave up were deleted

**Found by** an independent tester, by reading.

**Showed.** Only in tests. The history that was kept had a deploy's staged files, and not the entry that made them a release. A day later their holders were told that the bytes would never be wanted.

**Cause.** A staged file that no deploy claims in a day is released. That goes by an absence, and the history had lost its end.

**Fix.** If there has been a recovery or a restore since the file was staged, the ledger notes its upload as it releases the record. Holders then set the file aside, also if they hear of it by a snapshot.

Voters that are put back from images leave no sign but an election. So a file that has waited through any election is [kept in doubt](../../docs/guides/lost-and-found.md) for 30 days more, like an upload that one cut short.
What becomes of those after that, if no sign is given, is [backup-takes-a-publish-for-failed](backup-takes-a-publish-for-failed.md).

**Test.** `TestAStagedFileIsNotTakenForAbandonedIfItsDeployMayHaveBeenLost` in `internal/ledger`, and `TestAStagedFileWhoseDeployMayHaveBeenGivenUpIsSetAside` in `internal/custody/repair`, which fail without the fix.
The first asked that a file be deleted after a mere election. It now asks that it be kept in doubt, and deleted when that has ended, or if there was no election.

**Cost.** A small row for each such file, for good. The files of a deploy that really was abandoned in the day before are set aside too, or kept in doubt if there was only an election. A box on an earlier build still deletes its copy.

**Attack.** An independent check could not wait a day, so it ran real boxes of a build whose day was cut to 40 s. Twelve staged files were deleted if nothing had happened, set aside after a forced recovery, and kept in doubt after an election,
also by a holder that was down at the release, and across a restart. The end of the 30 days was only read. The first test fails without either half of the fix. It is stricter than it was, and the old one was wrong to take an election for harmless.

**Since then,** [deleting only on proof](../delete-only-on-proof.md) has replaced `set-aside/`, `in-doubt/` and the signs of a restore, and their tests.
