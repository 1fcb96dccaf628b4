# deletions-pass-no-gate: one token's deletions locked riders out, and took a gigabyte

**Found by** an independent tester of the ports.

**Showed.** One token sent 2,500 unanswered `DELETE`s of one name, and then 100 a second. 293 of 311 reads at that box failed.
In HTTP/2, with their streams reset, they took the box to 1,051 MB.

**Cause.** Only a write with a body passed the gate. Any other was kept from eviction with no share to count against, and
outlived its client. Those of one name commit one at a time, so they piled up until they had the whole port.

**Fix.** Every write at the web and S3 ports passes the gate: one with no body as an upload of no bytes. That is a deletion, a
release of a version, a purge, and S3's other writes, also when they are sent a body that they don't read. So each counts against
its token's share, is parked while it waits, and ends its wait when its token is revoked.

**Test.** `TestAWriteWithNoBodyNeedsAPlaceInThePortLikeAnUpload` in `internal/frontend/web` and `internal/frontend/s3`. Under
the tester's two floods every read is now served, at 122 MB.

**Cost.** A deletion can wait behind its token's small uploads, and gets 503 if that token's line is full. A client that waits
for no answer [doesn't hear that](unanswered-writes-dropped.md).

**Attack.** An independent tester reran both floods, and every read was served, at 121 MB or less. But S3's signed reads are kept from eviction with
no share either: with 100 or 900 listings left unread, all of 100 other reads at that port failed, in each of three runs.
A later independent check sent 3,000 unanswered deletions to a real box's S3 port, and as many to its web port, with TLS and without. All of 160 reads were served, at 115 MB or less.
