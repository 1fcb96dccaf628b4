# lost-and-found-misorders-a-deploy-that-a-backup-split: a file that was staged before the backup counts from its upload

**Found by** the developer of [the fix for deploys](lost-and-found-puts-a-deploy-before-the-put-that-it-replaced.md).

**Showed.** A file was staged, the ledger was backed up, its name was put, and it was deployed. After a recovery from that backup, the put came last in `lost+found`.

**Cause.** The file has a record, so no holder offers it. The recovery's own entry names it, and knows only when it was staged.
The order is also wrong if a holder that missed the later ticket is the first to offer its file. No test shows that.

**Open.** The holders now have the later ticket, and that did not help. It would take a new kind of entry, by which they have the name changed. Asking the client to upload
an overtaken file again would keep a deploy from ever ending while one of its names is being put.

**Test.** `TestADeploysFileComesAfterAPutThoughOnlyItsUploadIsInTheRecoveredHistory` is expected to fail.

**Cost.** None.
