# s3-resumed-download-spliced: `rclone copy` resumed a broken transfer from another version

**Found by** an independent tester of clients and connectors.

**Showed.** A cut broke off a plain `GET`. rclone asked the same box for the rest, with no `If-Match`, and exited 0 with 3.4 MB of the new version and the rest of the old.

**Cause.** The fix for [s3-download-spliced](s3-download-spliced.md) remembered only `HEAD`s and large ranges.

**Fix.** A box remembers each transfer of more than one piece until it has sent all of it, by address and name, whatever its size. It refuses a range with no condition that is the rest of one, if that
would be of another version. A `HEAD` doesn't clear that. The first form of the fix said only 503, and rclone was still trying after 200 s, so it might have outlasted the box's five minutes.
So after 20 s the refusal is 412, for a download in parts too.
What is left is listed in [s3-download-spliced](s3-download-spliced.md).

**Test.** `TestATransferThatWasBrokenOffIsResumedOnlyFromItsOwnVersion` in `internal/frontend/s3`, and `TestAToolThatKeepsRetryingIsToldToStopBeforeItIsForgotten` in its `splice`, which fail without the fix. In the tester's script rclone now begins again, and its file is whole.

**Cost.** A lock for each piece of an S3 download. For five minutes after a transfer is abandoned and its version replaced, a range from that address that could be its rest is refused.

**Attack.** An independent tester read the rule for the rest of a transfer, and by reading found no way past it but those
listed above. Its S3 test fails with the rule taken out.
