# wiped-box-drops-a-query: a box that was catching up gave an origin's answer for no query

**Found by** `lab/promises` with seed 42817, in one read of 171,332, at a wiped box just after a heal.

**Cause.** The frontend kept a read's query only if it knew that the bucket had an origin. This box heard of that during the read.

**Fix.** It always keeps it.

**Test.** `TestAReadKeepsItsQueryThoughTheBoxHasYetToHearOfTheOrigin` in `internal/frontend/web`.
