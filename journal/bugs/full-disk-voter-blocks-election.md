# full-disk-voter-blocks-election: one voter that could not be elected kept four sound ones from electing a leader

**Found by** an independent tester of the ledger and custody, twice.

**Showed.** All five voters were killed under load, and the last leader's disk was filled. Once they were started, nothing was published for 60 s.
The same came of cutting its links to two of the others (`half-cut-voter-blocks-election`). Killing that box ended either outage.

**Cause.** A voter that has restarted supports no log that is worse than the best it was shown. The last leader had the best, and went on showing it, but could never take its seat.

**Fix.** After 6 s with no leader, a voter compares logs with any one answer left out, if the rest are enough. That is what it would do if that box were silent.

**Open.** If the rest are too few, as with three voters, that log may have the only copy of a committed entry. They wait until its box is mended:
see [three-voters-and-a-restart](three-voters-and-a-restart.md).

**Test.** `TestAVoterThatHasTheLongestLogAndCannotBeElectedBarsNoOther` in `internal/ledger`, which fails both ways without the fix.
`TestAClearanceAlwaysCoversWhatWasCommitted` in `internal/ledger/voting` now checks the lowered bound too. `TestTwoOfThreeVotersElectALeaderThoughTheThirdCannotWrite` is expected to fail.

**Cost.** An election that takes over 6 s outlives one old disk, as promised, where five answers might have outlived two.

**Attack.** An independent tester reran both cases (eight outages), and those of two-old-disks-fork and restored-voters-fork with one variation each. In seven
more outages the last leader was half cut off, and in five of them another voter's disk was old or empty. Publishing always went on within 10 s, no number was
given twice, and the last 300 publishes before each were there.
