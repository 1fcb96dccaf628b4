# power-cut-in-a-cut-forgets-five-seconds: a box that lost power, and came back in a cut, served what it had said was deleted

**Found by** an independent check of [another fix](power-cut-passes-for-a-restore.md).

**Showed.** A real box said 404 for a deleted name, lost its unsynced writes, and rebooted behind a cut. It had forgotten the deletion in five runs of five, and served the bytes in three.
That breaks P17 and the fourth promise. Any other entry could go in the same way, such as a token's revocation.

**Cause.** Entries were answered from at once, and synced only every 5 s.

**Fix.** The log is synced before its entries are shown, however long that takes, and at a start. A run whose sync fails is written again.
At first a box waited only 250 ms, since the wait was in Raft's loop and a box with a hung disk was thought to have to serve. Now Raft applies on another goroutine, and a box whose sync is 2 s late answers 503.

A power cut that is followed by an old disk was [mended later](k16-power-cut-and-old-disk-forget-a-deletion.md).

**Test.** `TestABoxThatLosesPowerInACutServesNothingThatItKnewToBeDeleted` in `lab/e2e/disks`. `TestNoEntryIsShownBeforeItIsSyncedHoweverSlowTheDisk` and `TestAReplicaSaysSoWhileASyncIsTwoSecondsLate` in `internal/ledger/replica`.

**Cost.** One fsync for each batch at each box, so at each hop. On six real boxes on a busy machine, in three runs of each, the median publish went from 94–96 ms to 97–98 ms.
A box whose every sync takes over 2 s now refuses reads for the rest of each. See also [the acknowledgement](../signed-acknowledgement.md).
