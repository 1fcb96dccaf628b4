# retried-completion-acknowledged-unsaved: a repeated S3 completion was acknowledged before its version was saved

**Found by** an independent review of the ledger and custody.

**Showed.** A `CompleteMultipartUpload` got 503, because its record was on too few disks, or because its holders had not given a keeper the bytes.
The retry, which stock clients make by themselves, got 200 at once, though nothing had changed.

**Cause.** A retry first looked in its own box's catalogue, and answered from that. A box shows a record before it is on three disks.

**Fix.** That short cut is gone. A retry settles the first try, which asks a keeper again, and then makes a write of its own, which is acknowledged only once it and all before it are saved.

**Tests.** `TestARetriedCompletionIsNotAcknowledgedWhileItsRecordIsOnTooFewDisks` in `internal/frontend/s3`, and
`TestAPublishThatItsHoldersWithholdFromAKeeperIsNotSettledByARetry` in `internal/custody/keep`.

**Cost.** A repeat takes one entry, and so needs a leader. One at another box, or after a restart, still waits for no keeper.
