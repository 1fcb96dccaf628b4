# s3-tools-act-on-a-stale-head: in a cut, S3 tools act for good on a stale answer

**Found by** an independent tester of the clients.

**Showed.** At a site that was cut off, and then healed: `s3cmd modify` published the new bytes with the old version's headers, `aws s3 mv` took
the old version and deleted the new, and `rclone moveto` deleted its source, which equalled the old version, and published nothing.

**Cause.** No tool reads `Tidewater-Stale`, and no write took account of what its client was shown.

**Fix.** A box remembers the stale version that it last showed a publisher (address, key and name): 4,096 such reads, for ten minutes each.
That client's deletion, or copy onto itself, gets 412 if a publisher's other version is the newest, unless it sends `If-Match`. A read that is
not stale, or a publish of its own at that box, ends that. On real boxes `s3cmd modify` and `aws s3 mv` now exit 1, and the new version is untouched.

**Open.** In the same run `rclone moveto` still deleted its source. It sends only a `HEAD`, so there is no write to refuse, and a download begins with
the same `HEAD`. To refuse it, or to give it a false size or tag, would fail downloads of old versions at a site that is cut off, which are promised.
So no fix at the box can keep both, and none was tried for this case. `rclone moveto --ignore-times` should always upload, but has not been run.

The fix also misses a write that goes to another box, or comes after a restart or once the read is forgotten; a read in a cut's first moments,
before answers are marked stale; and a client whose address and key are shared by one that reads the newest version in between. These follow from the design, and have not been run.

**Test.** In `internal/frontend/s3`: `TestAMoveDeletesNoVersionThatItsStaleReadLacked` and `TestAStaleReadsHeadersAreNotPutOnANewerVersion`.
`TestKnownIssueAPublishersHeadDoesNotPassAReplacedVersionForTheNewest` shows what rclone acts on.

**Cost.** For ten minutes after such a read, a deletion that had nothing to do with it gets 412 too, until the client reads the name again.
So does the second step of a move from one key to another, which then leaves both.

**Attack.** An independent check saw both tests fail without the fix. On real boxes, moves of a folder by `aws` and `rclone` took the new version, a batch deletion refused only the replaced name, and a new read lifted the refusal.
But `s3cmd cp --add-header` to another key published the new bytes with the old headers, in 2 runs of 2, since only a copy onto itself was refused. [That is now refused too](s3-copy-elsewhere-takes-stale-headers.md).
Once that was mended, the check ran it again on real boxes, once: `s3cmd` exited 1 and published nothing, and `rclone copyto` still ended with the new bytes and headers.

**Since then.** Mended: a publisher's read is confirmed or refused. See [S3 reads](../s3-reads.md), and `TestABoxThatIsCutOffRefusesAPublishersReadAndServesEveryoneElse`.
