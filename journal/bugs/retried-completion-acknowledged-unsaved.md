# retried-completion-acknowledged-unsaved: a repeated S3 completion was acknowledged before its version was saved

**Found by** an independent review of the ledger and custody.

**Showed.** A `CompleteMultipartUpload` got 503, because its record was on too few disks, or because its holders had not given a keeper the bytes.
The retry, which stock clients make by themselves, got 200 at once, though nothing had changed.

**Cause.** A retry first looked in its own box's catalogue, and answered from that. A box shows a record before it is on three disks.

**Fix.** That short cut is gone. A retry settles the first try, and then makes a write of its own, which is acknowledged only once it and all before it are saved.
At whichever box, it then waits for a first kept copy, as a deploy does for each of its files.

**Tests.** `TestARetriedCompletionIsNotAcknowledgedWhileItsRecordIsOnTooFewDisks` in `internal/frontend/s3`, and
`TestACompletionRepeatedAtABoxWithoutItsPartsWaitsForATrustedHolder` beside it;
`TestADeployAsksAgainForAFileThatItsHoldersWithholdFromTheTrustedHolders` in `internal/frontend/web`; `first_test.go` in `internal/custody/keep`.

**Cost.** A repeat takes one entry, and so needs a leader. It and a deploy also take a round trip to the keepers, unless their own box has the bytes.
