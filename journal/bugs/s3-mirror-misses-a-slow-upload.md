# s3-mirror-misses-a-slow-upload: a sync between buckets never copies a version that was being uploaded while it last ran

**Found by** two independent checks of [a fix](s3-sync-misses-a-change-during-the-upload.md), which caused it.

**Showed.** With no fault, `aws s3 sync` copied a name to another bucket while a new version of the same size was being uploaded. Every later sync exited 0, and the mirror kept the old bytes until the next publish. The build before copied it.

**Cause.** The tool skips a key of equal size whose copy is no older than its source. A version is now dated from the start of its upload, which was before that copy.

**Open.** No date serves both syncs. Take any moment during an upload. If the uploader's file changed then, the version's date must be before it. If a mirror copied the old version then, it must be after.
Both tools send the same listing, and the box sees neither the file nor a mirror in another store. To date a copy as its source is would mend only a mirror in this network, and would hide a restored version from that copy's own mirrors.

The fix stays, since the old bug was worse. It left riders the wrong bytes by the usual way of publishing, and a mirror missed a change during its own copy then too. Amazon documents the same date for a multipart upload.
`rclone sync --checksum` goes by no date.

**Test.** `TestKnownIssueAVersionIsNoOlderThanACopyOfTheOneBeforeIt` in `internal/frontend/s3`, which is expected to fail.

**Since then.** Mended: the ledger fixes dates, and a copy has its source's. See [S3 reads](../s3-reads.md), and `TestAMirrorThatGoesByDatesSeesAVersionThatWasSentSlowly`.
