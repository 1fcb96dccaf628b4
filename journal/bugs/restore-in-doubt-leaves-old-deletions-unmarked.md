# restore-in-doubt-leaves-old-deletions-unmarked: a deletion's 404 was not marked stale

**Found by** an independent tester of the operator's tools.

**Showed.** A restore had given up the name's later version.

**Cause.** Only an answer with bytes was tested for being from before such a recovery.

**Fix.** So is a deletion.

**Test.** `TestADeletionFromBeforeARecoveryThatIsInDoubtIsMarkedStale` in `internal/read/delivery`.

**Cost.** None.
