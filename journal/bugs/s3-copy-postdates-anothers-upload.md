# s3-copy-postdates-anothers-upload: `aws s3 sync` skips an edit that was made during an upload

**Found by** an independent check of the fixes.

**Showed.** A file changed on its disk, with the same size, while it was being uploaded, and somebody then copied the old version. Later syncs sent nothing.

**Cause.** [Since copies are dated when they are made](s3-copy-is-backdated-so-a-poller-misses-it.md), that upload is dated after the copy, and so after the edit.

**[A limit](../refuting-the-limits.md).** An edit that follows the copy by a second is sent. No date serves the rest. With equal sizes, `aws s3 sync` goes only by the upload's date U, and reads it from the same listing
whether it syncs from a disk or to a mirror. The edit at E is sent only if U < E. The mirror's copy, made at C, is replaced only if C < U. Here E < C, so no U does both.

| other way | why not |
| --- | --- |
| Date the copy earlier, at once or afterwards. | A copy is promised the date at which it is made, since pollers and pruners act on that. |
| Refuse the copy, or the upload that it overlaps. | One abandoned upload would stop a mirror, or a mirror would fail every slow upload, with no edit at all. |

`rclone sync --checksum` goes by no date.

**Test.** `TestACopyIsDatedWhenItIsMadeAndBeforeItsSourcesNextVersion` and `TestAnUploadIsDatedBeforeAnEditThatFollowedACopy` in `internal/ledger/catalog`.

**Cost.** None.
