# revoke-drops-kept-copies-that-a-restore-gave-up: `revoke` took 18 of 50 versions, with no `--force`

**Found by** an independent tester of the operator's tools.

**Showed.** An old trusted box returned after a restore, and was revoked within 100 s. Its kept copies never reached `lost+found`.

**Cause.** `LastCopies` added up four known kinds of file. A kept copy with no record was none of them.

**Fix.** A box counts its orphans by subtraction: every file in `floor/` and `kept/`, less those that the catalogue accounts for. Until it has been through them all, the count is unknown, which is a refusal. `status`, `revoke` and `drain` share it.

**Test.** `TestAKeptCopyThatARecoveryGaveUpCountsAgainstItsBoxUntilItIsAdopted` in `internal/custody/keep`.

**Cost.** After a start or a snapshot, a trusted box is revoked without `--force` only once it has swept its catalogue. That waits up to a minute for a silent trusted box.
