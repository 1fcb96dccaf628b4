# revoke-takes-a-silent-boxs-trash: two silent boxes were revoked with the only trash of 9 files

**Found by** an independent check of earlier reports' leads.

**Showed.** Both commands exited 0, with no `--force`.

**Cause.** A silent box's trash counted as none.

**Fix.** Once a rule has erased anything, a silent trusted box is revoked only with `--force`. The refusal comes only after the test of live versions has passed, and says so.

The first fix allowed it while every other trusted box answered, on the ground that each file has a second. An independent tester of storage refuted that within the hour:
boxes drop trash for room, each by itself, and one may have come back with an empty disk.

**Test.** `TestASilentBoxIsNotRevokedOnceARuleHasErasedAnything` in `internal/custody/keep`.

**Cost.** In a network with rules or expiry, revoking a dead trusted box takes a second run, with `--force`.
