# slow-disks-stop-the-ledger: the cure for a hung disk stopped a ledger whose disks were only slow

**Found by** an independent check of the fix for [leader-disk-hangs](leader-disk-hangs.md).

**Showed.** With fsyncs of 4.5 s at two voters of three, none of 120 writes was committed in two minutes, and no box had a lease.
Without the fix of [leader-disk-hangs](leader-disk-hangs.md), all 120 were.

**Cause.** Every voter fell silent 3 s into a write, whether or not the others could do without it. So the leader lost its
majority. And no election could end, since a vote took longer to save than the time until the next election.

**Fix.** A voter falls silent after 3 s only if it knows of a committed entry that its disk has yet to save. A majority has saved
that entry, so a majority always carries on. A disk that is needed gets 30 s. And the clock that starts elections stands still while
a voter waits for its own disk.

**Test.** `TestSlowDisksThatTheLedgerNeedsCostItNeitherItsLeaderNorItsLease` and
`TestVotersWithSlowDisksCanReplaceALeaderWhoseDiskHangs` in `internal/ledger/voting`, which fail without the fix.

**Cost.** A hung disk that the ledger can't do without shows in `waiting_for` after 30 s, and not 3. With fsyncs of 7 to 13 s at
every voter, about half of the writes still take over 20 s, where hardly any did before either fix.

**Attack.** An independent tester found that slow disks which the ledger needs keep it going, and that two slow voters elect a leader in 20 to 30 s. But one
slow voter beside a fast one often elected none in two minutes, since the fast one starts again before the other has saved its vote
([one-slow-disk-blocks-election](one-slow-disk-blocks-election.md)). That showed in 2 runs of 2 with fsyncs of 7 s, in 2 of 6 with 4.5 s, and on 903b918 too.
