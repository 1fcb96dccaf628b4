# recover-cannot-look-past-a-bad-sector: only `--force` worked

**Found by** an independent tester of the operator's tools.

**Showed.** With one bad sector in the last voter's log, `recover` without `--force` gave only "input/output error". With it, everything was kept.

**Cause.** The trial works on a copy of the ledger, and that copy stopped at any error.

**Fix.** It is made as that of a history which was set aside is, around what the disk has lost. Another box's disk is still copied whole or refused, since nothing says how far that had got.

**Test.** `TestATrialOfARecoveryLooksPastAFileThatCannotBeRead` in `lab/e2e/backup`.

**Cost.** None.
