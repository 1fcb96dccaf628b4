# s3-sync-spliced-by-a-cut: `aws s3 sync` exited 0 with a file of two versions when a cut began

**Found by** an independent check of the fix for [s3-download-spliced](s3-download-spliced.md).

**Showed.** A cut broke off four parts of five. The tool asked for them again, and got the old version's. In one piece, it wrote 100 KB of the old version over the start of the new.
The first of these came with the fix for [s3-splice-guard-forgotten](s3-splice-guard-forgotten.md).

**Cause.** The box had both ends of a download wrong. It ended one when all the parts had been asked for, which for ten or fewer is at once. And it began one only with a `HEAD`, which `sync` doesn't send.

**Fix.** A download lasts until its parts have been sent. A listing [counts as a `HEAD`](s3-sync-spliced-by-a-publish.md). A transfer that was broken off is not repeated
from another version for a reader that knew the size. That replaces the special cases for parts and for shorter versions.
The first form of this kept rclone from beginning again after its 412, so that it got nothing in the cut. A 412 now ends the rule.

**Test.** `TestADownloadIsUnderWayUntilItsPartsHaveBeenSentAndNotJustAskedFor` and `TestAGetThatWasBrokenOffIsRepeatedFromNoOtherVersionForAReaderThatKnewTheSize`
in `internal/frontend/s3/splice`, which fail without the fix. The tester's downloads now fail.

**Cost.** After a `HEAD` or a listing, a client whose `GET` was broken off or abandoned is refused the same `GET` of another version for a minute, or until its next `HEAD` or 412.
That took in players after a publish, and [no longer does](s3-player-refused-after-a-sync.md).
When a cut begins or heals, a large range that was never finished is not repeated from another version either.

**Attack.** An independent tester cut a site during `aws s3 sync`, in parts and in one piece, and during a copy to a pipe: each failed, and none was spliced.
But the rule for repeats refuses a player with no fault. After an upload by `sync`, `ffprobe` of a presigned URL and another upload, `ffprobe` got 503 at 11 s and 412 at 30 s, in 2 runs of 2.
