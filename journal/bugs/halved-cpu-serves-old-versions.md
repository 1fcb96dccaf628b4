# halved-cpu-serves-old-versions: a site that lost half of its CPU served old versions for over a minute

**Found by** a run on many machines, of [a build that was not kept](../large-files.md).

**Cause.** Not known, and it has not been repeated. On one machine, two boxes that served 620 reads a second lost half of their CPU for a minute. They refused half of those, and none of 1,663 reads of a busy name was too old.

**Test.** `TestASiteThatLosesHalfOfItsCPUUnderLoadServesNothingTooOld` in `lab/faults`, which has never been seen to fail. Its six boxes are all trusted, so it tries no site that follows the ledger through another.
