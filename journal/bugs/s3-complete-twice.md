# s3-complete-twice: a retried multipart completion published again, over a later write

**Found by** the independent reviews of `903b918`.

**Showed.** A cut fell between a completion's commit and its receipt. Another publisher replaced the object, the cut healed,
and boto3's retry published the upload a second time, on top.

**Cause.** The retry looked for its first try in the box's own catalogue, which was behind. Catching up is not enough: the
first try may still be on its way to a leader, or its version may have been released.

**Fix.** The ledger already knows each publish by its upload's identity, and gives every repeat the first one's result. A
publish that goes unanswered now returns a way to use that (`api.Unanswered`): the same commit again, on a condition that
can't hold. The multipart upload keeps it, and no later try starts until the ledger has settled the earlier. The retry then
follows the name's versions back to before that try, and publishes only if none is the upload's and none is missing. A new
rule in the catalogue was set aside, since boxes of two builds would have applied one entry differently.

**Test.** `TestARetriedCompletionPublishesOnce` in `internal/frontend/s3` and
`TestAnUnansweredCommitIsSettledOnlyByTheLedger` in `internal/custody/publish`, which fail without the fix. The case prints
"published once".

**Cost.** A ledger entry for a retry after an unanswered try. If a version of the name was released meanwhile, the retry
gets `NoSuchUpload`. No format changes.

**Attack.** An independent check reran the case, and read through restarts, rival completions and the other calls that a tool
retries. It found nothing. A retried `PutObject` or `DeleteObject` has no identity and may take effect twice, as the contract
allows after a 5xx.
