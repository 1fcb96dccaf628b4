# lost-and-found-puts-a-names-versions-out-of-order: a name's later version came before its earlier one in `lost+found`

**Found by** an independent tester of backups.

**Showed.** Names were published twice in quick succession, at two boxes, and a restore gave both up. Publishing them again in the order of their positions ended with the old bytes.

**Cause.** The position is the ticket's: how far the publisher's box had got.

**Fix.** If the commit shows that the ticket is from before the name's previous version, the holders sync a later one before the 201. A box that lost the race to be a holder is told too, but not waited for.

**Test.** `TestEachHoldersIntentPutsAVersionAfterTheOneThatWasAcknowledgedBeforeIt`.

**Cost.** A round trip and a sync, only for a write that overlaps or closely follows another of its name. If a holder fails just then, the answer is 503, though the version stands.

**Since then** the order has been [withdrawn](lost-and-found-misorders-a-deploy-that-a-backup-split.md), with this fix and its tests.
