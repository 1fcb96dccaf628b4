# rollback-in-mid-upgrade-refuses-publishes: a message for `lost+found`'s order could turn a publish into a 503

**Found by** an independent check.

**Cause.** A rollback, and a publish that closely followed another of its name, sent the holders a later ticket after the commit. A holder that could not take it failed a write that stood.

**Fix.** [No such message is sent](lost-and-found-misorders-a-deploy-that-a-backup-split.md). One from 0.3.0 is acknowledged and ignored.

**Test.** `TestACommittedPublishIsAcknowledgedThoughItsHoldersDisksThenFail`. The rollback beside 0.2.0 was not repeated, since this build does not run beside that.

**Cost.** None.
