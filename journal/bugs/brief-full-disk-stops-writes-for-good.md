# brief-full-disk-stops-writes-for-good: a voter never voted again after a full disk

**Found by** an independent tester of the ledger.

**Showed.** With another voter down, writes stopped until an operator acted.

**Cause.** After an error it took its own disk for one that may have been put back.

**Fix.** The process has the seat in memory, and rewrites the file from that.

**Test.** `TestAVoterWhoseDiskWasFullVotesAgainThoughAnotherIsDown`.

**Cost.** None.
