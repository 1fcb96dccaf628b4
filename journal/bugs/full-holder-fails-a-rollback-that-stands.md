# full-holder-fails-a-rollback-that-stands: a rollback that had taken effect said to try again

**Found by** an independent tester of [the order in `lost+found`](lost-and-found-puts-a-deploy-before-the-put-that-it-replaced.md), which caused it.

**Showed.** With one holder full, `rollback` took effect and failed. Run again, it brought the bad release back.

**Cause.** The answer needed every holder to sync a later ticket.

**Fix.** The answer waits for that for a second at most, and never depends on it. The holders go on being told afterwards.

**Test.** `TestARollbackThatStandsIsAcknowledgedThoughAHolderCannotBeGivenItsOrder`.

**Cost.** A holder that missed it may put the file out of order in `lost+found`, as every holder did before.

**Since then** the order has been [withdrawn](lost-and-found-misorders-a-deploy-that-a-backup-split.md), with this fix and its tests.
