# restore-in-doubt-leaves-a-services-state-unmarked: old state and old redirects had no stale mark after a restore

**Found by** an independent tester of backups.

**Showed.** A restore had given up writes, and was not yet confirmed. A plain read was marked. A site's redirect was not, nor was what a republished service read from its writable files, or listed.

**Cause.** Only the reader asked whether a recovery was in doubt, and these answer from the catalogue.

**Fix.** A call that looks at the catalogue is marked while the doubt lasts, and so is a rule of an earlier release. `/-/list` and `/-/versions` stay unmarked: they serve no version, and the operator needs `ls` before confirming.

**Test.** `TestACallThatLooksAtItsStateOrAFolderIsStaleUntilARecoveryIsConfirmed` in `internal/service`, and `TestARedirectIsStaleUntilARecoveryIsConfirmed` in `internal/frontend/web`.

**Cost.** Until it is confirmed, such answers are not reused, and are marked even if their files are new.
