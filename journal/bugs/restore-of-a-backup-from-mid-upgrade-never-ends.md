# restore-of-a-backup-from-mid-upgrade-never-ends: a backup in format 3 could not be restored onto new machines

**Found by** an independent tester of the operator's tools.

**Showed.** Sending 5 kB had not ended after 150 s.

**Cause.** The epoch opened in format 3, where nobody stands in for a holder, and the upgrade waited for the dead.

**Fix.** Such an epoch opens in the newest format.

**Test.** `TestARecoveryOfALedgerFromBeforeFormat4WaitsForNoUpgrade` in `internal/ledger`.

**Cost.** No earlier build can follow that recovery.
