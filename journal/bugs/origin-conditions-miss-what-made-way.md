# origin-conditions-miss-what-made-way: `If-None-Match: *` replaced an origin's file

**Found by** an independent tester of the clients.

**Showed.** Once a fetched file had made way, or before its first read, `If-None-Match: *` replaced it for good. S3's `If-Match` got 404.

**Cause.** Conditions went by the ledger alone, which has no record of such a file.

**Fix.** A conditional write of a name that no publisher has written first fetches it, as a read would.

**Test.** `TestAConditionGoesByWhatTheOriginHas` in `internal/box`. It does not cover S3's `If-Match`.

**Cost.** Such a write counts toward the origin's limits, and gets 503 if the origin fails or takes over 3 s.

**Attack.** An independent check saw the test fail without the fix. On real boxes it held for unread files, multipart uploads and rival creates, and an unread name got 503 while the origin failed or hung.
Two things broke. With a purged copy, and an origin that failed or took 1.5 s, conditions went by that copy, so `If-Match` overwrote a newer file, as it did before the fix.
And, because of the fix, 20 creates a second used up the allowance for new keys: two thirds of them got 503, and so did half of the first reads at that box.
Also, every create gets 503 if the origin answers 403 for a missing key, and an S3 `If-Match` waited 8 s for a hung origin.
Once conditions refused a stale copy, the check ran these cases again on real boxes. The old tag got 412 from the slow origin, and 503 from the failed one. The right tag passed with an origin that took up to 2.5 s, and got 503 after 3 s at both ports.
