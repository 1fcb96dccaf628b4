# deploy-fails-while-a-venue-catches-up: a deploy fails if one of its holders is far behind

**Found by** an independent check of the fixes.

**Showed.** While one venue caught up on 23 MB of the ledger at 4 Mbit/s, deploys exited 1 in about half of the runs, though a put worked. So they did in 0.2.0.

**Cause.** A box that is behind takes uploads. A deploy then asks its holders for each file by number, and that box doesn't yet know the number.

**Fix.** A holder that fails to answer by number is asked again, with the records. It reads its copies as before. To leave the question out would release files whose holders have died since.

**Test.** `TestADeploysCensusCountsAHolderThatIsBehind` in `internal/custody/repair`.

**Cost.** Such a deploy waits 5 s for the first answer, and sends that holder a record for each of its files. A holder on 0.3.0 still fails it.
