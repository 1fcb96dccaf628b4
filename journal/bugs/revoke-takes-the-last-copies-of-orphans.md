# revoke-takes-the-last-copies-of-orphans: a revocation did not look at orphans

**Found by** an independent tester of the operator's tools.

**Showed.** Just after a restore, 27 given-up versions went with a box that was revoked without `--force`.

**Cause.** Only the catalogue was gone by.

**Fix.** A running box is asked for its orphans. If it still follows another ledger, the revocation is refused. A silent box's can't be known.

**Test.** `TestAFileThatHasYetToBeAdoptedCountsAsALastCopy`, in `internal/custody/repair`.

**Cost.** A stolen box can make its revocation need `--force`.
