# aborted-upload-comes-back: an upload that was given up was opened again

**Found by** an independent tester of large content.

**Showed.** Its box was paused during the abort, and then took the rest of 300 MB.

**Cause.** A renewal was the same entry as an opening, and the box went by its own late catalogue.

**Fix.** From format 7 a renewal can't open a staging. Before that, the box first asks the leader.

**Test.** `TestFromFormat7ARenewalOpensNoStagingAndAnAbortIsAudited`.

**Cost.** None.
