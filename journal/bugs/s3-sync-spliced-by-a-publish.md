# s3-sync-spliced-by-a-publish: `aws s3 sync` exited 0 with a file of two versions, with no fault

**Found by** an independent check of the fix for [s3-download-spliced](s3-download-spliced.md).

**Showed.** A publish came during the download, and the file had 16 MiB of one version and 32 MiB of the next. The other way round, a `HEAD` and a publish made a new `sync` fail with 412, 75 s later still.

**Cause.** A tool is told from a player by its asking for the size first. The box counted only a `HEAD` as that, and `sync` has its sizes from a listing.

**Fix.** A listing counts as a `HEAD` of every name in the bucket, for a day, and takes the place of an earlier `HEAD`.
A client is now an address and a key. Only a key can list, so a player with none is not taken for a tool that shares its address.
What is left is listed in [s3-download-spliced](s3-download-spliced.md).

**Test.** `TestAPublishDuringASyncFailsItAndSplicesNothing` in `internal/frontend/s3` and `TestAListingTakesThePlaceOfAnEarlierHead` in its `splice`, which fail without the fix.
The tester's first `sync` now fails, and the second gets the new version.

**Cost.** A client that has listed the bucket, and has read some ranges of whole mebibytes of a name but not all, is refused such ranges of the next version.
That lasts five minutes, or one if it lists again or sends a `HEAD`. A box remembers 1,024 such clients.

**Attack.** An independent tester overwrote and downloaded eight versions in turn from one address, in each of nine ways with the AWS CLI, boto3, rclone and plain requests, and got no wrong file. A `sync` after a `HEAD` and a publish is now served.
But a download was refused 11 s after an overwrite if an earlier read, which had ended well, had one large range at an odd offset; and so was a first range after the client's own `HEAD` and write.
