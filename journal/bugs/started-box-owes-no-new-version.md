# started-box-owes-no-new-version: for 8 s after a start, a box could serve a version that it knew to be old

**Found by** an independent reading of the guarantees.

**Showed.** A box that has just started or been paused, and can neither catch up nor borrow the record in 5 s, serves what it has, marked stale.

**Cause.** It was chosen [after simulated reads were held for a stuck snapshot](../audits/closing-audit.md#reads-were-held-for-a-snapshot-that-was-stuck).

**Fix.** A box that a trusted one has told of the change now does what any other does: it waits for 9 s, and then answers 503. That takes no old version from a box that is cut off, since it holds only while a box in reach offers the entries.
One that is told nothing can't know that its version is old. It serves that, marked stale, as in a cut.

**Test.** `TestABoxThatHasJustStartedServesNoVersionThatItKnowsToBeOld` in `internal/read/version`.

**Cost.** Such a read gets 503 after 9 s, where it got the old version after 5 s.
