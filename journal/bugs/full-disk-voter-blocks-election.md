# full-disk-voter-blocks-election: one voter that could not be elected kept four sound ones from electing a leader

**Found by** an independent tester of the ledger and custody, twice.

**Showed.** All five voters were killed under load, and the last leader's disk was filled. Once they were started, nothing was published for 60 s.
The same came of cutting its links to two of the others (`half-cut-voter-blocks-election`). Killing that box ended either outage.

**Cause.** A voter that has restarted supports no log that is worse than the best it was shown. The last leader had the best, and went on showing it, but could never take its seat.

**Fix.** A voter that has restarted copies the best log before it sits, and can then be elected itself. The owner lends it from memory: see [three to five voters](../three-to-five-voters.md).
A first fix left that log out after 6 s, if the rest were enough. With three voters they never were.

**Test.** `TestTwoOfThreeVotersElectALeaderThoughTheThirdCannotWrite`, `TestAVoterThatHasTheLongestLogAndCannotBeElectedBarsNoOther` and `TestALogOfManyMessagesIsLentWhole` in `internal/ledger`.

**Cost.** None.
