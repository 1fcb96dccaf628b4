# s3-copy-elsewhere-takes-stale-headers: a copy got the new bytes with the old version's headers

**Found by** an independent check of [an earlier fix](s3-tools-act-on-a-stale-head.md).

**Showed.** `s3cmd cp --add-header` to another key, at a site that was cut off and then healed, exited 0 and published the new bytes with the old headers, in 2 runs of 2.

**Cause.** The tool reads the source's headers and sends them back to replace the copy's. Only a copy onto itself took account of a stale read.

**Fix.** Any copy of the newest version that replaces the headers gets 412 after a stale read of another version of its source. One to another key goes ahead if it sends `x-amz-copy-source-if-match`.
The earlier fix's limits hold here too.

**Test.** `TestAStaleReadsHeadersAreNotPutOnACopyOfANewerVersion` in `internal/frontend/s3` fails without the fix.

**Cost.** For ten minutes after such a read, a copy whose headers owed nothing to it gets 412 too, until the client reads the source again.

**Attack.** An independent check saw the test fail without the fix, and reran the first case on real boxes. In 2 runs of 2, `s3cmd` was refused and published nothing, and `rclone copyto` and `touch` tried again and ended with the new bytes and headers.
With the site healed first, `s3cmd` made the right copy. A build from before the fix, run once, gave the new bytes the old headers.
