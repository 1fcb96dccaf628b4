# released-files-push-out-a-lost-publish: after a restore, files that a rule had rightly released pushed acknowledged publishes out of `in-doubt/`

**Found by** an independent check of [the fix](recovery-resumes-a-lifted-retention.md) that caused it.

**Showed.** Six boxes, half full under `retain --versions 1`, were restored from images that lacked 32 acknowledged commits. Their data was refreshed once before the operator gave the sign. In two runs, 13 and 10 of the 32 were then on no disk.

**Cause.** What is released soon after a cold start is now in doubt too, and the bucket that has most makes way first. Uploads with no record have no name, so together they counted as one bucket, and were cut down to one bucket's share.

**Fix.** Files with no name make way last, oldest first. A released file has no name if the box no longer had its record, but it is from before the cold start, so as a rule it is older than an upload that was cut short.

**Test.** `TestUploadsThatHaveNoRecordMakeWayAfterFilesThatWereReleased` in `internal/custody/store`. In one rerun of the case, all 32 were set aside, with every copy.

**Cost.** Uploads that really failed, and released files whose record the box no longer had, also outlast the files that have a name. If they fill the free room, a version that a lifted rule released goes first.

**Attack.** An independent check saw the test fail without the fix, and read the order of making way. It found nothing beyond the cost above, and ran nothing on real boxes.

**Since then,** [deleting only on proof](../delete-only-on-proof.md) has replaced `set-aside/`, `in-doubt/` and the signs of a restore, and their tests.
