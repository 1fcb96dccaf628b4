# origin-conditions-miss-what-made-way: `If-None-Match: *` replaced an origin's file

**Found by** an independent tester of the clients.

**Showed.** Once a fetched file had made way, or before its first read, `If-None-Match: *` replaced it for good. S3's `If-Match` got 404.

**Cause.** Conditions went by the ledger alone, which has no record of such a file.

**Fix.** A conditional write of a name that no publisher has written first fetches it, as a read would.

**Test.** `TestAConditionGoesByWhatTheOriginHas` in `internal/box`. It does not cover S3's `If-Match`.

**Cost.** Such a write counts toward the origin's limits, and gets 503 if the origin fails or takes over 3 s.
