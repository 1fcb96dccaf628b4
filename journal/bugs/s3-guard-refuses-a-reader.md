# s3-guard-refuses-a-reader: over S3, a new read that looks like the rest of a download is refused the new version

**Found by** an independent check of the fixes for [s3-download-spliced](s3-download-spliced.md) (2 below), and by reading the rules (the others).

**Showed.** With no fault, an SDK's read got 503 at 11 s after a publish, and 412 at 30 s. It was owed the new version after 10 s.

**Cause.** A request with no condition doesn't say whether it begins a read or goes on with one. The box goes by what that address and key did before.

**Open.** These readers are refused after a publish, with 503 for 20 s and then with 412, even if they send `Tidewater-Min-Version`. None is given wrong bytes.
1. One that has listed or sent a `HEAD`, drops a `GET` with no range, and sends it again. That lasts a minute, or until its next `HEAD` or 412. `aws s3 sync` does the same when its connection breaks.
2. One that sends a `HEAD`, and after a publish of another size asks for a range of whole mebibytes. That lasts five minutes, or until its next `HEAD` or listing. It is how `aws s3 cp` begins.
   It is so even if the publish was its own, since workers that share an address and a key can't be told apart.
3. One that has listed or sent a `HEAD`, and reads ranges of whole mebibytes before and after. That lasts five minutes, or one if it lists again or sends a `HEAD`. It is how a tool goes on.
4. One that drops a `GET`, and then asks for the rest from within what it was sent. That lasts five minutes. It is how rclone resumes.
5. One that begins a download after [another has finished](s3-finished-download-holds-back-the-next.md), during which anyone at its address sent a `HEAD`. That lasts a minute.

In each, a tool that checks nothing sends the same requests, and would make a file of two versions of the answers. So the box can't serve one and guard the other, and a refusal is the lesser harm.
A wider rule was [narrowed](s3-player-refused-after-a-sync.md) where they do differ. A range that [looks like another version's last part](s3-last-part-of-another-size.md) is refused for up to a day. A cut, or a box's restart, widens what is taken for a part.
The guard never refuses a read that has `If-Match`, `If-Range` or a `versionId`, nor one at a box's HTTP address.

**Test.** `TestKnownIssueANewReadThatLooksLikeADownloadGetsTheNewVersion` in `internal/frontend/s3/splice` is expected to fail, in each of the five ways.

**Cost.** Those refusals.

**Since then.** Mended by deleting the guard: see [S3 reads](../s3-reads.md). `TestAReadThatCannotBeSplicedIsNeverRefusedAfterAnOverwrite`.
