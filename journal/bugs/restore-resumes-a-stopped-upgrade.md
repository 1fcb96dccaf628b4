# restore-resumes-a-stopped-upgrade: a restored network took up a bad release again

**Found by** an independent check of earlier reports' leads.

**Showed.** A backup from before `upgrade stop` put the release on a trusted box.

**Cause.** The order was just a setting, and nothing held it after a recovery.

**Fix.** An order whose program is from an earlier epoch is read as stopped.

**Test.** `TestARecoveryStopsTheUpgradeThatWasUnderWay` in `internal/upgrade`.

**Cost.** After any recovery an upgrade must be started again.
