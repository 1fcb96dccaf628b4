# power-cut-in-a-cut-forgets-five-seconds: a box that lost power, and came back in a cut, served what it had said was deleted

**Found by** an independent check of [another fix](power-cut-passes-for-a-restore.md).

**Showed.** A real box said 404 for a deleted name, lost its unsynced writes, and rebooted behind a cut. It had forgotten the deletion in five runs of five, and served the bytes in three.
That breaks P17 and the fourth promise. Any other entry could go in the same way, such as a token's revocation.

**Cause.** Entries were answered from at once, and synced only every 5 s.

**Fix.** The log is synced before its entries are shown, and at a start. A sync that fails there is reported to the next caller that relies on one.

**Open.** A box waits only 250 ms for that sync, so a slower disk can still forget what it has yet to sync. No wait is enough for one that hangs: the box must show a deletion within 10 s, and after
the power cut its disk is that of a box which never heard of it, and must serve. A longer wait would also hold up Raft's loop, and risk [slow-disks-stop-the-ledger](slow-disks-stop-the-ledger.md). That was reasoned, and not tried.
`progress` is still synced every 5 s, so a power cut that is followed by an old disk can still hide that much.

**Test.** `TestABoxThatLosesPowerInACutServesNothingThatItKnewToBeDeleted` in `lab/e2e/disks` and `TestNoEntryIsShownBeforeItIsSynced` in `internal/ledger/replica` fail without the fix.
`TestKnownIssueASlowDiskShowsNoEntryBeforeItIsSynced` is expected to fail.

**Cost.** One fsync for each batch at each box, so at each hop. On six real boxes on a busy machine, in three runs of each, the median publish went from 94–96 ms to 97–98 ms.
128 clients made 446–521 publishes a second before, and 384–586 after. Slow disks were not measured.

**Attack.** An independent check saw both tests fail without the wait. It ran six real boxes for 45 s under six writers, with every sync delayed by 200 ms or by 700 ms, with the leader's log hung or failing in its syncs,
and with all of an ordinary box's syncs hung. Every publish got 201 and was read back, and the leader stayed. At 200 ms the median publish went from 0.74 s to 1.11 s, and at 700 ms it was 2.5 s in both builds.
By reading, entries that keep coming faster than the disk syncs them are not waited for after one overdue sync, even if each later sync takes under 250 ms. Four runs on real boxes did not show that.
