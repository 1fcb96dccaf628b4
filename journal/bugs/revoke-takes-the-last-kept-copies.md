# revoke-takes-the-last-kept-copies: a revocation did not look at kept copies

**Found by** two independent testers.

**Showed.** With their holders lost, versions went with two keepers that were revoked without `--force`, whether those were running or silent (`revocation-takes-the-last-kept-copy`).

**Cause.** Only named and announced copies were counted.

**Fix.** So are those that a trusted box keeps, or may keep if it is silent.

**Test.** `TestAKeptCopyCountsAsALastCopyOnceItsFloorHasGone`, in `internal/custody/keep`.

**Cost.** Revoking a trusted box asks about the whole catalogue.
