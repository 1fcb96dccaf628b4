# s3-copy-postdates-anothers-upload: `aws s3 sync` skips an edit that was made during an upload

**Found by** an independent check of the fixes.

**Showed.** A file changed on its disk, with the same size, while it was being uploaded, and somebody then copied the old version. Later syncs sent nothing.

**Cause.** [Since copies are dated when they are made](s3-copy-is-backdated-so-a-poller-misses-it.md), that upload is dated after the copy, and so after the edit.

**Open,** but for an edit that follows the copy by a second, since the upload is now dated no later than it must be. No date serves the rest: it would have to be before the edit for one tool, and after the later copy for the other. The old bug needed no race, so its fix stays. `rclone sync --checksum` goes by no date.

**Test.** `TestKnownIssueAnUploadIsDatedBeforeAnEditThatACopyFollowed` in `internal/ledger/catalog` is expected to fail.

**Cost.** None.
