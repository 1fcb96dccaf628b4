# sole-voter-empty-disk: the only voter never voted again after it came back on an empty disk

**Found by** an independent tester of the ledger and custody.

**Showed.** In a network with one trusted box, that box was started on an empty data disk. It caught up in full, and publishing stayed stopped.

**Cause.** A voter that has lost its seat's file waits for a leader to catch it up, and there could be none.

**Fix.** The only voter takes its seat afresh once it has all that its recorded progress says that it had, and has passed the checks that it must with an old disk.
If that record is lost too, nothing says how much it had, and it still needs a forced recovery.

**Test.** `TestTheOnlyVoterVotesAgainOnAnEmptyDiskOnceItHasAllThatItHad` in `internal/ledger`, which fails without the fix.

**Cost.** None.
