# unread-listings-lock-the-s3-port: one key's unread listings locked everyone out of the S3 port

**Found by** an independent tester of the fixes for uploads that wait. It is a sibling of [deletions-pass-no-gate](deletions-pass-no-gate.md), and older than those fixes.

**Showed.** One key left 100 listings of long names unread. All of 100 reads of another bucket then failed.

**Cause.** A signed read was never evicted, and had no share of the port. Each of these held 1.1 MB.

**Fix.** Only a write is kept from eviction, and that has a share. A read is weighed like a rider's.

**Test.** `TestAKeysUnreadAnswersCanBeEvicted` in `internal/frontend/s3`, which fails without the fix. The case passes.

**Cost.** At a full port a key's slowest download or listing could be broken off, which was [a bug of its own](signed-read-is-evicted.md).
The admin port [had the same fault](observer-locks-the-admin-port.md).

**Attack.** An independent check left 300 listings of 1.1 MB unread at a real box, with TLS and without. All of 80 other reads were served, and so was a write each time, at 119 MB or less.
