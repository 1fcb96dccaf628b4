# s3-download-refused-after-a-finished-read: with no fault, a read that had ended well held back the next version's download

**Found by** an independent check of the fixes for [s3-download-spliced](s3-download-spliced.md).

**Showed.** A reader sent a `HEAD` and read 6 MB at an odd offset, or rclone downloaded a whole object in odd parts. 11 s after the next publish, `aws s3 cp` from that address got 503.

**Cause.** The box remembers any large range as a download, in case of a cut. After a publish it asked whether the new request was a tool's part, but not whether the remembered ones were.

**Fix.** After a publish, a download holds a part back only if it has had one that was cut as a tool's are. A cut is guarded as before.
The readers that are still refused are in [s3-guard-refuses-a-reader](s3-guard-refuses-a-reader.md).

**Test.** `TestALargeRangeThatIsNoToolsPartHoldsBackNoDownloadAfterAPublish` in `internal/frontend/s3/splice`, which fails without the fix. Both of the tester's downloads are now served.

**Cost.** A tool with odd parts was refused after a publish if a later one happened to be of whole mebibytes. Now it isn't: see way 7 in [s3-download-spliced](s3-download-spliced.md).

**Attack.** An independent tester reran the case on real boxes, and both downloads were served, while an `aws s3 sync` that a publish interrupted was still refused.
The test fails without the fix. Reading the change showed no new way to splice beyond the cost above.
