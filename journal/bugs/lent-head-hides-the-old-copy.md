# lent-head-hides-the-old-copy: after a HEAD or a small range by a loan, a cut-off box refused the version that it had whole

**Found by** an independent check of the fix for [loan-forgotten-in-a-cut](loan-forgotten-in-a-cut.md), which caused it.

**Showed.** A name was published twice while a box was cut off. As it caught up, the box answered one HEAD, or one small range, by a loan. Cut off again, it gave everybody 503 for that name,
also after a restart. It still served a name with the same history that nobody had asked about, and one that had been published once.

**Cause.** The loan is kept though its bytes never came whole. A read doesn't fall back across the gap between a loan and the catalogue, since a deletion may lie there.

**Open.** No fix has been built yet. Crossing the gap blindly could serve deleted bytes. The lender would have to say that no deletion or release lies in it, which changes the protocol.
The fix that caused this stays, since it ended a wrong answer.

**Test.** `TestKnownIssueALoanWhoseBytesNeverCameLeavesTheOldCopyServed` in `internal/read/delivery` is expected to fail.

**Cost.** None.
