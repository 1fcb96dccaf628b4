# lost-and-found-misorders-a-deploy-that-a-backup-split: a file that was staged before the backup counts from its upload

**Found by** the developer of [the fix for deploys](lost-and-found-puts-a-deploy-before-the-put-that-it-replaced.md).

**Showed.** A file was staged, the ledger was backed up, its name was put, and it was deployed. After a recovery from that backup, the put came last in `lost+found`.

**Cause.** The file has a record, so no holder offers it. The recovery's own entry names it, and knows only when it was staged.
The order is also wrong if a holder that missed the later ticket is the first to offer its file. No test shows that.

**Not tried.** A new kind of entry, by which holders have the name changed, would have mended only this half.

**Withdrawn.** The order can't be known: commits, rollbacks and deletions are in the ledger that was given up, and a holder that is away misses any later word.
So `lost+found` no longer claims one, and no holder is sent a second ticket. Each file has the date of its upload, where it had that of its adoption.

**Test.** `TestLostAndFoundHasAPutAndADeploysFileEachWithTheDateOfItsUpload`.

**Cost.** An operator chooses among a name's files by their dates and bytes.
