# backup-takes-a-publish-for-failed: a publish that was under way at a backup of the voters was judged never to have committed

**Found by** an independent check of the fix for [recovery-deletes-saved](recovery-deletes-saved.md).

**Showed.** An independent check backed the voters up between a publish's ticket and its commit, put them back, and recovered. The ledger then told holders to delete the acknowledged version.
With no recovery it did the same to a holder that had lost its ledger, had an old disk, or caught up with the restored voters by a snapshot.

**Cause.** The restored history has the ticket's place, and sees the ticket end with no commit. A restore looks like any election, and a box kept no memory of the history that it had left.

**First fixes.** A box kept a trail of where it had been, and with no sign of a restore kept the file for 30 days, while the floor had room. Images of whole disks leave no sign, so the file still went.
To keep every such file for good seemed to need unbounded hoarding, and to commit it seemed to let an ordinary box publish.

**Fix.** A ticket that outlasted its tenure proves nothing, whatever the signs. The file has its publisher's signed intent, and is [adopted into `lost+found`](../delete-only-on-proof.md), where it stays until it is released.

**Test.** `TestAPublishThatARestoreLostWithNoSignIsKeptForGood` in `internal/ledger`, `TestAnAcknowledgedVersionThatEveryLedgerHasLostIsInLostAndFoundUntilItIsReleased` in `internal/box`, and `absence.pml`.

**Cost.** Uploads that fail at an election are kept too.
