# cure-serves-the-other-sides-bytes: after two ledgers were made one, boxes served the other side's bytes under this side's numbers

**Found by** an independent tester of the operator's tools.

**Showed.** Two forced recoveries gave the same numbers. After the guide's cure, 20 of 160 reads got 200 with another object's bytes, which were a private bucket's. It lasted until those boxes were restarted.

**Cause.** What a box had verified and kept in memory was known by its number alone. So were fetches under way. Compiled services had [the same fault](recovery-keeps-running-a-given-up-service.md).

**Fix.** Each is now held with the root hash against which it was verified, and counts only for a record that has that root. A fetch for another root is failed.

**Test.** `TestANumberThatAnotherHistoryGaveIsNeverReadAsThisOnes` in `internal/read/cache`, and `TestAReadJoinsNoFetchThatAnotherHistoryBeganUnderItsNumber` in `internal/read/fetch/machine`.
Both fail without the fix.

**Cost.** 32 bytes of memory for each version that has a demand copy, and for each chunk in memory.

**Attack.** An independent tester read the code for other state that goes by a bare number, and found [an origin's validators](cure-keeps-the-other-sides-validators.md): after the cure, on real boxes, 23 of 24 names kept their old bytes, unmarked. That case passes since its fix. The cache's test fails without the check of the root.
