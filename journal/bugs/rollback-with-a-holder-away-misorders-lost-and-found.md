# rollback-with-a-holder-away-misorders-lost-and-found: a rollback came before the release that it undid

**Found by** an independent check of [a fix](lost-and-found-puts-a-deploy-before-the-put-that-it-replaced.md).

**Showed.** A holder was off at a rollback. After a restore that gave both up, the bad release came last in `lost+found` for 9 of 9 names, and for 12 of 33.

**Cause.** That holder never got the later ticket, and was the first to offer its file.

**Withdrawn** with [the order itself](lost-and-found-misorders-a-deploy-that-a-backup-split.md). Having the rollback wait for its holders was tried, and [failed rollbacks that stood](full-holder-fails-a-rollback-that-stands.md).
