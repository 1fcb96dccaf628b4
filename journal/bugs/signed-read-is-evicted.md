# signed-read-is-evicted: at a full port, a read that has shown a token can be broken off

**Found by** an independent review of the fix for [unread-listings-lock-the-s3-port](unread-listings-lock-the-s3-port.md), which caused it.

**Showed.** SECURITY.md promises that a request whose token allows what it asks is never evicted. A signed download at the S3 port is, when strangers fill the port
and it is the slowest there. Its client sees a broken transfer, and never wrong bytes.

**Cause.** Only what has a share of the port can safely be kept from eviction, and reads have none. A read of a private bucket at the riders' port has never been kept either,
and an observer's question at the admin port [no longer is](observer-locks-the-admin-port.md).

**Fix.** Signed reads are not evicted while they have at most half of a port's connections and memory between them. Beyond that they are weighed like any others,
so a key can't lock the port, and nobody is refused. A share for each key would have let anyone with one link use it up. Someone who has a link can still take signed reads past the half.
An observer's question at the admin port is not kept, nor is an S3 read whose signature the box can't check.

Before the fix, on a real box, 20 signed downloads ran for 15 s while strangers opened about 2,500 connections a second at the S3 port, in each of three ways. All at 256 KB/s or more were kept,
4 of 12 at 64 KB/s were broken off, and all at 16 KB/s or less.

**Test.** `TestAStrangerDoesNotEvictASignedDownload` in `internal/frontend/s3` is the deleted test, which now must pass. `TestStalledSignedReadsKeepHalfOfAPortAgainstStrangersAndNoMore` has the bound.

**Cost.** Signed reads that stall can keep half of a port, until their minute runs out. No shorter time would end that: one link may be a whole audience's, and whoever has it can
read slowly, or connect again. Riders have the other half, and beyond their own the stalled ones go first (`TestStalledSignedReadsCostNeitherARiderNorAMovingSignedReadItsPlace`).
