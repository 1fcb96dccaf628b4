# started-box-owes-no-new-version: for 8 s after a start, a box may serve a version that it knows to be old

**Found by** an independent reading of the guarantees.

**Showed.** A box that has just started or been paused, and can neither catch up nor borrow the record in 5 s, serves what it has, marked stale.

**Cause.** It was chosen [after simulated reads were held for a stuck snapshot](../audits/closing-audit.md#reads-were-held-for-a-snapshot-that-was-stuck).

**Open.** No box can serve a version whose record has not reached it, so the only other answers are to wait or to refuse. Either takes away the old version, which a box must go on serving
after a restart. And the promise of 10 s is made for a box that has been running for those 10 s.

**Test.** `TestABoxThatHasJustStartedServesNoVersionThatItKnowsToBeOld` in `internal/read/version`, which is expected to fail.

**Cost.** None.
