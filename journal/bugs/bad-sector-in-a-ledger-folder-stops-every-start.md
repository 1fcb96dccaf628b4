# bad-sector-in-a-ledger-folder-stops-every-start: a damaged folder could not be set aside

**Found by** an independent tester of sick disks.

**Showed.** The box exited at every start.

**Cause.** Moving a folder to another parent rewrites its bad block. And nothing set `ledger/` itself aside.

**Fix.** A folder that can't be listed is renamed where it is.

**Test.** `TestAReplicaWhoseOwnFolderIsDamagedOpensEmptyAndKeepsThatFolder` in `internal/ledger/replica`. Only the case has real bad sectors.

**Cost.** That folder is outside the budget.
