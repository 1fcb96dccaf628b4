# restore-deletes-a-publish-under-way: boxes that were all put back from backups deleted an acknowledged file

**Found by** an independent tester of the operator's tools.

**Showed.** Six boxes were backed up at different moments under load, and all put back with their credentials. In the tester's two such runs, and in one
of three more, one acknowledged file was deleted and not set aside. In that run it was version 264, on three disks, and the furthest ledger in any backup ended at 263.

**Cause.** It is what [backup-takes-a-publish-for-failed](backup-takes-a-publish-for-failed.md) left open, and a backup under load meets it often. The backups had the bytes, no box had
the commit, and the ticket ended in the restored history. The files' contents were those of a power cut during an upload that failed.

**First fix.** A trusted box told a restore from the times at which the kernel had seen its files change, and said so in the ledger. An image of a whole disk left no such sign, and [a power cut could give one](power-cut-passes-for-a-restore.md).

**Fix.** No restore need be detected: the file is [adopted into `lost+found`](../delete-only-on-proof.md).

**Test.** `TestAnAcknowledgedVersionThatEveryLedgerHasLostIsInLostAndFoundUntilItIsReleased` in `internal/box`.
