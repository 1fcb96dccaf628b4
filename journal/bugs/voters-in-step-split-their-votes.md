# voters-in-step-split-their-votes: an election now and then took over 10 s

**Found by** a test that failed now and then.

**Showed.** `TestALeaderWhoseReplicaHangsIsReplacedAndCatchesUpWithTheDisk` failed in 15 runs of 1,961.

**Cause.** Raft draws from five timeouts, so two voters whose ticks were in step split every fifth vote.

**Fix.** A candidate's ticks are of uneven length.

**Test.** That one, in `internal/ledger/voting`. It then passed all of 2,432 runs.

**Cost.** None.
