# expiry-late-with-many-buckets: among many buckets an expiry was up to 66 s late, where 30 are promised

**Found by** an independent tester of the fix for [retention-outruns-its-lifting](retention-outruns-its-lifting.md), which made it worse.

**Showed.** With 45 buckets whose names expired together, some were served 34 s late, and with 250 buckets 66 s.

**Cause.** The leader took the buckets in turn, and waited for two commits in each.

**Fix.** It scans 32 at once.

**Test.** `TestManyBucketsExpireAsSoonAsOne` in `internal/ledger`, which fails without the fix.

**Cost.** Up to 32 pages of releases may be in the log at once, where there was one. With the sweep that has since replaced the scan, the same test passes with 3,000 buckets.

**Attack.** An independent tester gave an expiry to a bucket with 30,000 old names, among voters 160 ms apart. Another bucket's names were then served up to 57
s late, and 52 s in a second run, against 22 s without it, since no scan begins until all of the last tick's have ended. The test fails without the fix.
