# new-disk-forgets-a-lent-deletion: on an empty or old disk, a box served what it had been lent the deletion of

**Found by** an independent check.

**Showed.** A site that was far behind was lent a deletion, and answered 404. It was cut off again, and one box came back on an empty disk, or a copy from before the loan. It served the deleted bytes, marked stale.

**Cause.** Loans were only on the data disk. `progress`, on the other, had only the catalogue's position, which was before the deletion.

**Fix.** Each loan that is kept has a serial number. `progress` has the last, and how far any loan has gone. If the folder lacks that number, or has a damaged file, the box answers nothing until its catalogue has got so far.
The position alone would not do: many loans have the same one.

**Test.** `TestABoxThatHasLostALoanAnswersNothingUntilItsCatalogueHasIt` in `internal/ledger`, and `TestEveryStartFindsThatLoansWereLost` in `internal/ledger/borrowed`. Both fail without the fix.

**Cost.** A third sync for each loan. Such a box refuses every read for the rest of the cut. `progress` and a loan's file each have one more field, which an earlier build passes over.

**Attack.** An independent check reran the case on an empty disk and an old one, and then with the loans' files rotted, through two restarts. The box answered 503 each time.
After the last it was healed, served again, and served after a restart in a later cut too. Both tests failed with the fix undone.
