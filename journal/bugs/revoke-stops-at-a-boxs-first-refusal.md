# revoke-stops-at-a-boxs-first-refusal: one refused question failed a revocation

**Found by** a test that failed now and then, whose stolen box refuses some questions at random.

**Showed.** `revoke` got 503 at once: the box "can't yet say which last copies it has".

**Cause.** A revocation asks the box for its orphans. It asked again for 15 s if there were last copies, but not after a refusal.

**Fix.** It asks again in both cases. A box that keeps refusing, or claiming orphans, still needs `--force`: only it can know of those.

**Test.** `TestARevocationAsksAgainABoxThatCannotYetSayWhatItHas` in `internal/frontend/admin`. `TestAStolenOrdinaryBoxCanNeitherPublishNorForgeNorCrashItsNeighbours` is unchanged.

**Cost.** That 503 comes after 15 s.
