# audit-misses-an-upload-given-up: an order was not in the audit trail

**Found by** an independent tester of the operator's tools.

**Showed.** `uploads --abort` erased another's upload, and left no row.

**Cause.** The trail left that kind of entry out.

**Fix.** From format 7 it has each one that a token asked for.

**Test.** `TestFromFormat7ARenewalOpensNoStagingAndAnAbortIsAudited`.

**Cost.** None.
