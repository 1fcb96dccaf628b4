# emptied-under-a-running-box: a box whose data directory was emptied went on voting into deleted files

**Found by** an independent tester of the core.

**Showed.** The box stayed ready, and kept its vote, with no `ledger/` at all. Once its log needed a new file, it answered every read with 503 until it was restarted.

**Cause.** The ledger writes to files that it has open, and nothing looked whether they were still there.

**Fix.** The box looks for its catalogue's file each second. If that has gone it starts again, in the same process, as on a lost disk.
It looks in the directory that it started on, [wherever its path now leads](unmounted-volume-takes-publishes.md).

**Test.** `TestABoxWhoseDiskIsEmptiedUnderItKeepsALedgerAgain` in `internal/box`, which fails without the fix.

**Cost.** One more system call a second. For up to a second the box's saves are still counted, as those of any disk that is lost just after a sync.

**Attack.** An independent tester emptied running boxes, at once and slowly, and they refilled.
But the fix caused a bug: a box whose volume was unmounted for 8 s started again in the bare folder, and did not go back to the volume when that returned. With three such voters, intact versions got 503 and the ledger stopped, which it had not done before the fix.
