# s3-splice-guard-forgotten: a heal still spliced a download, after a second `HEAD`, after a restart, or in small parts

**Found by** the outside check.

**Showed.** A download in parts began at a cut-off box, and the cut healed. The rest came from the new version if another `HEAD` had come from that address, if the box had restarted, or if the parts were of 4 MiB.

**Cause.** The fix for [s3-download-spliced](s3-download-spliced.md) kept one version for each address and name, which any `HEAD` replaced. It let through what it didn't know of, and parts under 5 MiB.

**Fix.** One mechanism, `internal/frontend/s3/splice`, now serves this and [its](s3-resumed-download-spliced.md) [siblings](s3-retried-get-spliced.md). It keeps what each address has
under way: its latest `HEAD`, each version whose parts don't yet make up whole files, and each unfinished transfer. No `HEAD` ends a download. A part is any range of whole mebibytes.
For a minute after a restart, a later part of a download that the box knows nothing of is refused, if the name may have been served in another version before.
What is left is listed in [s3-download-spliced](s3-download-spliced.md).

**Test.** `TestAnotherClientsHeadDoesNotFreeADownloadToBeSpliced` and `TestABoxThatHasJustRestartedDoesNotGoOnWithADownloadThatItHasForgotten` in that package, whose parts are of 4 MiB. Each fails without its rule.
The check's script now has all four of its downloads refused.

**Cost.** When a download is left unfinished and the version changes, that address can't download the name in parts for a minute, unless it sends `If-Match`. That holds for the same tool's next try too.

**Attack.** An independent tester cut a real box off during `aws s3 sync`, once all five parts had been asked for. The parts
that were asked for again came from the older version, in 2 runs of 2, where the commit before this fix refused them; `aws s3
cp` was refused. Also, with no fault, one `HEAD` and a publish of another size made a new `sync` fail with 412, 75 s later
still.
