# staged-abort-commits: the abort of a staged upload committed it

**Found by** its developer, in reading the code for another fix.

**Showed.** By reading. A commit that goes unanswered is repeated on a condition that can't hold, to settle it. For a
staged upload that made the version, and kept its bytes for a day.

**Cause.** `OpStage` tests no condition.

**Fix.** Such an abort is proposed as a publish. It has the same request's identity, and every build refuses it.

**Test.** `TestTheAbortOfAStagedUploadCommitsNothing` in `internal/ledger`, which fails without the fix.

**Cost.** None.

**Attack.** An independent tester found nothing by reading, and saw its test fail without the fix. Nothing was run on real boxes.
