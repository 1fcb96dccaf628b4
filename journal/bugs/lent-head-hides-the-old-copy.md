# lent-head-hides-the-old-copy: after a HEAD or a small range by a loan, a cut-off box refused the version that it had whole

**Found by** an independent check of the fix for [loan-forgotten-in-a-cut](loan-forgotten-in-a-cut.md), which caused it.

**Showed.** A name was published twice while a box was cut off. As it caught up, the box answered one HEAD, or one small range, by a loan. Cut off again, it gave everybody 503 for that name,
also after a restart. It still served a name with the same history that nobody had asked about, and one that had been published once.

**Cause.** The loan is kept though its bytes never came whole. A read doesn't fall back across the gap between a loan and the catalogue, since a deletion may lie there.

**Fix.** The lender says from which version on the name has had no deletion or release. A read falls back across a gap that this covers,
unless its client may have seen a version in the gap.

**Test.** `TestALoanWhoseBytesNeverCameLeavesTheOldCopyServed` in `internal/read/delivery`, `TestABoxThatIsCutOffGoesByTheLoansThatItHasKept` in `internal/read/version`,
and `TestALoanSaysHowFarBackItsNameHasNoDeletionOrRelease` in `internal/ledger`.

**Cost.** A field in a loan, on the wire and on disk. An earlier build ignores it or leaves it out, and the read is then refused as before.
A lender looks up at most 512 records for it, so a name that was published more often than that while the box was behind is still refused.

**Attack.** An independent tester lent 28 histories of publishes, deletions and releases to a real box, cut it off and restarted it. It fell back across no gap with a deletion or release, marked
every old answer, and took no client with a tag, cookie or least version backwards. Two histories with no gap [served a released version, or the one before](loan-falls-back-across-a-release.md), as they did before this fix.
