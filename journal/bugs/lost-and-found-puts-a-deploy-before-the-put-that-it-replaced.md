# lost-and-found-puts-a-deploy-before-the-put-that-it-replaced: a staged file was ordered by its upload, and not by its release

**Found by** an independent check of the fixes.

**Showed.** A name was put while a deploy of it was uploading, and a restore gave both up. The deploy's file, which was served last, was at 17 and the put at 109. After a rollback, the bad release came last.

**Cause.** A file's intent is signed when it is staged. Its release came later, and told no holder.

**Fix.** If a name had other bytes between a file's staging and the deploy, rollback or service's call that links it, the holders sync a later ticket before the answer, as [for a put](lost-and-found-puts-a-names-versions-out-of-order.md).
They are waited for [only for a second](full-holder-fails-a-rollback-that-stands.md). [A file whose upload is in the kept history](lost-and-found-misorders-a-deploy-that-a-backup-split.md) is still out of order.

**Test.** `TestADeploysFileComesAfterAPutThatWasMadeWhileItWaitedForItsRelease`, which now makes the release, on whole boxes, and `TestAFileThatARollbackBroughtBackComesLastInLostAndFound`.

**Cost.** Two look-ups for each file. A round trip and a sync for each that was overtaken, as all that a rollback changes were.

**Since then** the order has been [withdrawn](lost-and-found-misorders-a-deploy-that-a-backup-split.md), with this fix and its tests.
