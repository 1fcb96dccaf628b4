# s3-copy-changes-the-type: an S3 copy had another type than its source

**Found by** an independent tester of the clients.

**Showed.** `about.html`, published with no type and copied to `about`, became `application/octet-stream`.

**Cause.** The copy took the stored type, which was empty, and not the one that readers get.

**Fix.** It takes the one that readers get.

**Open.** In a private bucket, `s3cmd modify` stores the `private, no-cache` that its `HEAD` was shown, in place of the publisher's `Cache-Control`.
The box can't tell that from a publisher who means it. No fix has been tried. `TestKnownIssueAModifyInAPrivateBucketKeepsThePublishersCacheControl` shows it.

**Test.** `TestACopyKeepsTheTypeThatItsSourceHadFromItsExtension` in `internal/frontend/s3`.

**Cost.** A copy no longer takes its type from its own extension.

**Attack.** An independent check saw the test fail without the fix, and three copies keep their types on real boxes. The open case still shows. Beyond that it only read the change, and found nothing.

**Since then.** Mended: a publisher is shown its own `Cache-Control` inside the private one, and a write takes it out. `TestAToolThatWritesBackAPrivateObjectsHeadersKeepsItsCacheControl`.
