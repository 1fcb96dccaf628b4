# renumbered-copies-stay-set-aside: copies of a version that a recovery had renumbered were set aside again and again

**Found by** an independent tester of the operator's tools.

**Showed.** Versions had been moved off their first holders, and a recovery on a deposed leader kept them under new numbers. They got 503. Every 30 s each file was put back in the floor, and at once set aside again.

**Cause.** A file that is made by a move has the version's number in its name. It was put back because its upload had a record, and set aside because its number had none.

**Fix.** It is put back under its record's number, in the present history.

**Test.** `TestACopyThatWasMovedIsFoundUnderTheNumberThatARecoveryGaveIt` in `internal/custody/repair`, which fails without the fix. The case passes.

**Cost.** None.

**Attack.** An independent tester ran the case on real boxes, then killed and restarted all of them, and recovered a second time with one box's ledger deleted. All
nine versions that the ledger kept stayed readable, with as many files as before. In another run all twelve came back to three copies.

**Since then,** [deleting only on proof](../delete-only-on-proof.md) has replaced `set-aside/`, `in-doubt/` and the signs of a restore, and their tests.
