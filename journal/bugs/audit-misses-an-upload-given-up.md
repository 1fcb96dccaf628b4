# audit-misses-an-upload-given-up: an order was not in the audit trail

**Found by** an independent tester of the operator's tools.

**Showed.** `uploads --abort` erased another's upload, and left no row.

**Cause.** The trail left that kind of entry out.

**Fix.** From format 7 it has each one that a token asked for. `vouch` was missing too, since it is given while there is no leader: its box now records it once there is one, unless it stops first.

**Test.** `TestFromFormat7ARenewalOpensNoStagingAndAnAbortIsAudited`, `TestAVouchIsInTheAuditTrailOnceThereIsALeader`.

**Cost.** None.
