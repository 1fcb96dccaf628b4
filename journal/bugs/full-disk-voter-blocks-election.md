# full-disk-voter-blocks-election: one voter that could not write kept four sound ones from electing a leader

**Found by** an independent tester of the ledger and custody.

**Showed.** All five voters were killed under load, and the last leader's disk was filled. Once they were started, nothing was published for 60 s. Killing that box ended the outage.

**Cause.** A voter that has restarted supports no log that is worse than the best it was shown. The last leader had the best, and went on showing it, but could never take its seat.

**Fix.** A voter says that it is *unfit* for 10 s after it has given up its seat with an error, and while a write to its seat has taken over 3 s.
The others do without its log if the rest are enough, just as they would if it were silent.

**Open.** If the rest are too few, as with three voters, its log may have the only copy of a committed entry. They wait until it has room:
see [three-voters-and-a-restart](three-voters-and-a-restart.md).

**Test.** `TestAVoterThatHasTheLongestLogAndCannotWriteBarsNoOtherFromLeading` in `internal/ledger`, which fails without the fix, and
`TestAnUnfitVotersLogIsDoneWithoutOnlyIfTheRestAreEnough` in `internal/ledger/voting`. No test has a write that hangs at that moment.

**Cost.** A new field in a voter's status.
