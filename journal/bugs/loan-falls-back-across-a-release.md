# loan-falls-back-across-a-release: a box that had been lent a name served a released version of it in a cut

**Found by** an independent tester of the fix for [lent-head-hides-the-old-copy](lent-head-hides-the-old-copy.md). It was there before that fix.

**Showed.** A box that was behind answered a `HEAD` by a loan, 11 s after the version before had been released. Cut off again, it served that version, or the one before it, marked stale. A box that had caught up refused.

**Cause.** A loan said how far back a read might fall, only to let it go further. The box's own old catalogue still had the released record.

**Fix.** A loan also names the version whose predecessor has been released, among the last 512. No read falls back from that or any earlier one.

**Test.** Two cases of `TestABoxThatIsCutOffGoesByTheLoansThatItHasKept` in `internal/read/version` fail without the fix. `TestALoanSaysHowFarBackItsNameHasNoDeletionOrRelease` in `internal/ledger` has the lender. The case passes.

**Cost.** A field in a loan, which an earlier build leaves out or ignores. A lender looks further back. Such a read gets 503.

**Attack.** The tester who found it reran 28 histories of publishes, deletions and releases on a real box, through a cut and a restart. The two that had been wrong were refused, and the rest were answered as before.
