# erased-file-stays-on-a-box-that-was-off: an erased private file's bytes stayed in the demand pack

**Found by** an independent tester of storage.

**Showed.** Boxes that caught up by a snapshot still had them.

**Cause.** Only the entry itself dropped a demand copy. It was also missed if placement's queue was full.

**Fix.** Placement drops every copy that has no record, at a start, after a snapshot, and when its queue has overflowed.

**Test.** `TestADemandCopyGoesThoughItsErasureWasNotHeardOf`.

**Cost.** One look-up for each demand copy at those times, in the background.
