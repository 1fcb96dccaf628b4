# revoke-takes-a-box-that-is-catching-up: `revoke` gave no warning of last copies on a box that was fetching its ledger

**Found by** an independent tester of the fix for [revoke-counts-a-rotten-copy](revoke-counts-a-rotten-copy.md).

**Showed.** A box had lost its `ledger/`, and kept its `floor/`. It was revoked a second after its start, without `--force`, and 9 versions went with it.

**Cause.** It said that it lacked each version whose record it had yet to get.

**Fix.** One rule now covers this, [a hung disk](hung-last-copy-revoked.md) and [an unreadable file](revoke-takes-an-unreadable-last-copy.md). A box is sure
that it lacks a copy only if it has got as far as the record, and has no file for it, or a corrupt one.

**Test.** `TestALastCopyOnABoxThatHasYetToGetItsLedgerIsStillALastCopy` in `internal/custody/repair`, which fails without the fix.

**Cost.** A look in the catalogue for each copy that a box is asked about and lacks.

**Attack.** An independent tester ran the first case again, which passed, and saw the test fail without the fix. The rule keeps the loss that was found in [the
fix before it](revoke-takes-an-unreadable-last-copy.md): one box that is unsure excuses the revocation of another. By reading, that holds for a box that is
fetching its ledger too.
