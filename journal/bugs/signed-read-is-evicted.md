# signed-read-is-evicted: at a full port, a read that has shown a token can be broken off

**Found by** an independent review of the fix for [unread-listings-lock-the-s3-port](unread-listings-lock-the-s3-port.md), which caused it.

**Showed.** SECURITY.md promises that a request whose token allows what it asks is never evicted. A signed download at the S3 port is, when strangers fill the port
and it is the slowest there. Its client sees a broken transfer, and never wrong bytes.

**Cause.** Only what has a share of the port can safely be kept from eviction, and reads have none. A read of a private bucket at the riders' port has never been kept either,
and an observer's question at the admin port [no longer is](observer-locks-the-admin-port.md).

**A limit,** and [documented as one](../../docs/design/front-door.md#room). Keeping every signed read is what let one key lock the port. Giving reads a share, as uploads have, was only reasoned about. A key would then be refused beyond
about 160 open downloads, where the port now carries twice that. And presigned URLs count as their key, so anyone with one link could take that key's whole share, and keep it by reading slowly.
That is a worse fault than this one. Some choice must be made, since a port's memory is finite and a reader sets its own pace: one more slow signed read is either refused, or makes room.
Keeping only a key's first few, and weighing the rest as now, would refuse nobody. But it would not give the promise either, anyone with a link could use those few up, and it was not tried.

On a real box, 20 signed downloads ran for 15 s while strangers opened about 2,500 connections a second at the S3 port, in each of three ways. All at 256 KB/s or more were kept,
4 of 12 at 64 KB/s were broken off, and all at 16 KB/s or less.

**Test.** `TestAKeysUnreadAnswersCanBeEvicted` in `internal/frontend/s3` has the rule. The test that was expected to fail has gone.

**Cost.** None.
