# s3-tools-act-on-a-stale-head: in a cut, S3 tools act for good on a stale answer

**Found by** an independent tester of the clients.

**Showed.** At a site that was cut off, and then healed: `s3cmd modify` published the new bytes with the old version's headers, `aws s3 mv` took
the old version and deleted the new, and `rclone moveto` deleted its source, which equalled the old version, and published nothing.

**Cause.** No tool reads `Tidewater-Stale`, and no write takes account of what its client was shown.

**Open.** No fix has been tried. A box could refuse a copy or a deletion from a client whose last answer for the name was stale.
That would not help rclone, which writes nothing: only refusing the read would, and a site that is cut off promises to serve it.

**Test.** `TestKnownIssueAMoveDeletesNoVersionThatItsStaleReadLacked` in `internal/frontend/s3` shows the case of `aws s3 mv`.
