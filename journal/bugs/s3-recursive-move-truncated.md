# s3-recursive-move-truncated: `aws s3 mv --recursive` published the start of an object, and deleted the source

**Found by** an independent check of the fix for [s3-copy-truncated-after-cut](s3-copy-truncated-after-cut.md).

**Showed.** With no fault, a source of 12 MiB was replaced by 20 MiB after the listing and before its copy began. The tool copied 12 MiB of it, and exited 0.

**Cause.** The box guessed what size the tool had in mind from its last `HEAD`. This tool sends one, but cuts its ranges for the listing's size.

**Fix.** The box no longer guesses, and remembers nothing. At completion the parts themselves show the size that they were cut for. If they are the start of one source,
and stop where an earlier version of it did, the completion gets 412. So it doesn't matter who told the tool that size, or when.

**Test.** `TestACopyInPartsThatWasCutForAShorterVersionIsRefused` in `internal/frontend/s3`, which fails without the fix. The tester's move now fails.

**Cost.** The refusal comes after the parts have been copied. A copy of an object's start that is meant is refused too, if an earlier version had that length or has been released,
or if there are 256 of them. It can name a `versionId`.

**Attack.** An independent tester copied the start of a source that had grown by a publish, a deletion, a release, a deploy or a rollback, in eight ways on real boxes, and each completion was refused.
A whole copy, and a start that no version was as long as, were completed. Nothing was found.
