# given-up-deploy-is-not-in-lost-and-found: files of a release that a restore gave up were not in `lost+found`

**Found by** an independent tester of backups.

**Showed.** Those that had been uploaded before the backup had no name, and would be released a day later.

**Cause.** They were staged versions with a record, and so no orphans.

**Fix.** From format 5, a recovery gives each staged file that nothing refers to a name in `lost+found`. Its bytes stay charged to its own bucket, so `status` does not count it there.

**Test.** `TestAFileWhoseReleaseARecoveryMayHaveGivenUpIsInLostAndFoundUntilItIsErased` in `internal/ledger`.

**Cost.** The files of a deploy that was abandoned on the day of a recovery turn up there too.
