# left-write-undoes-a-bulk-delete-or-the-other-port: a write whose client had left undid one at the other port, or a `DeleteObjects`

*The line that this was a bug of has gone, with its tests. [The fence](../write-fence.md#what-checks-it) replaced it.*

**Found by** an independent check of the fix for [first-pipelined-write-replaces-a-confirmed-one](first-pipelined-write-replaces-a-confirmed-one.md),
which made the first half likely.

**Showed.** With no fault, a client sent a write and closed its connection. 30 ms later its token wrote that name at the box's other port, or deleted
it with S3's `DeleteObjects`, and that was confirmed. The first write then replaced it, 7 or 8 times of 8.

**Cause.** Each port kept its own order. And `DeleteObjects` had no place in it, since its names are in its body.

**Fix.** A box has one queue for both ports. `DeleteObjects` takes a place for each of its keys once it has read them. A deploy or a rollback
was undone in the same way, and now takes one for each of its names that has an open write.

That left a write which the box had yet to come to, as behind a download: it undid a later deploy 4 times of 4 on real boxes. A release was remembered only for its
busy names, lest it push all else out of the memory of commits. And that memory was itself a hole, since what it pushed out could be undone too.
Now a release is remembered for every name, and what is pushed out counts for all names of its token and bucket (`internal/api/writes/commits.go`).

**Test.** `TestAWriteWhoseClientHasLeftUndoesNoneAtTheOtherPortNorADeletionOfManyKeys` and `TestAWriteWhoseClientHasLeftUndoesNoDeployOrRollback` in `lab/e2e/tools`, and
`TestADeletionWhoseNamesAreReadLateDoesNotUndoALaterWrite` in `internal/api/writes`, whose random scenarios now have such requests too.
On real boxes none of 24 is undone.
`TestAWriteBehindADownloadDoesNotUndoALaterRelease`, `TestAWriteBehindADownloadDoesNotUndoOneThatManyOthersHaveFollowed` and the random scenarios of `TestNorDoesOneAmongReleases`
fail without the second part. With it, real boxes undo none of 4 deploys, and drop none of 4 writes of another name.

**Cost.** Each key of a `DeleteObjects` waits as a `DeleteObject` does, and so does a release for its busy names, and a playlist waits up to 5 s for the keys in its folder.
One whose client has left deletes a key's versions one at a time. The ports share the memory of the last 36,384 commits, about 7 MB when full.
A write whose client has left, and which lay unread for more commits than that, is refused if one of those that were pushed out was of its token and bucket, whatever its name.

**Attack.** An independent check saw the case pass, and an unanswered write undo a deploy 4 times of 4 before the fix and never after. For 35 s one real box took 25 deploys, 9 rollbacks, 142 `DeleteObjects`,
1,520 awaited writes at both ports and 649 unanswered ones, all of the same names, beside `aws s3 sync --delete` and ffmpeg. Nothing that was awaited was refused, and no write took over 2 s.
It found that a deploy whose client has left, and whose last byte is late, still undoes a later write or deploy that has been confirmed (left-deploy-undoes-a-later-write).

**Attack.** An independent check of the second part saw its tests fail without it. At one real box, while boxes were paused, 24 clients left 1,515 writes, `DeleteObjects`, deploys and rollbacks, some behind a download,
and then waited for one of their own. None of the 758 that were confirmed was undone, with the other two boxes on the build before. That build alone undid 32 of 810.
The two tests that were known issues are stricter than they were, and the earlier random scenarios keep their seeds and their judge.
