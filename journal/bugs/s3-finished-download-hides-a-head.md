# s3-finished-download-hides-a-head: `aws s3 cp` exited 0 with a file of two versions, after another worker's download

**Found by** an independent check of the fix for [s3-second-head-hides-the-first](s3-second-head-hides-the-first.md).

**Showed.** With no fault, a worker with the same address and key downloaded the object between the tool's `HEAD` and its first part. Then a publish came.
The file had 16 MiB of one version and 32 MiB of the next.

**Cause.** Any download that ended made the box forget the `HEAD`. So it took the tool's parts for a player's.

**Fix.** A `HEAD` of the version that is being read counts for five minutes, whatever has ended since. The box already kept those.

**Test.** `TestAnotherClientsFinishedDownloadDoesNotHideAHead` in `internal/frontend/s3/splice`, which fails without the fix. The tester's download now fails.

**Cost.** For those five minutes, another reader of that version with that address and key [can be taken for a tool](s3-guard-refuses-a-reader.md).

**Attack.** An independent tester ran the first script again, and the download failed where it had been spliced. Reading found nothing beyond the cost above, and no new client was tried.
The test fails without the fix.
