# dead-process-finishes-its-handshake-late: a dead process's connection passed for the newest, and its deletion undid a confirmed publish

**Found by** an independent check of the fix for [write-from-before-a-restart-undoes-a-later-one](write-from-before-a-restart-undoes-a-later-one.md).

**Showed.** A box was cut off for 3 to 4 s by a rule that passed the first 700 bytes of each connection, and was killed and started again as that healed.
Clients repeated their deletions there, and had a publish confirmed. The name was then deleted, in 22 of 48 rounds.

**Cause.** The leader took the order of connections for the order of processes. A TLS client sends before the server has finished, so the kernel completed the dead process's handshake after its successor's.
Dating a connection earlier would have mended only that: connections also cross, and each leader knows only its own.

**Fix.** The mesh no longer looks at proposals. Each names its run, a random number, and the leader takes a box's writes from one run at a time (`internal/ledger/runs.go`).
Another run takes over only when none is under way, and if its position has reached the last one's entry. A dead process has seen nothing that its successor wrote, whatever the disk or the clock says.
A proposer must also have seen the last change of leader or seats, which covers what other leaders took.

**Test.** `TestADeadProcesssWriteUndoesNoLaterOneAtItsBox` (its own disk, an old one, an empty one, and an upgrade) and `TestALeaderThatNeverHeardOfARestartRefusesTheDeadProcesssWrite` in `internal/ledger` fail without the fix.
`TestASuccessorWaitsForTheDeadProcesssWriteThatIsUnderWay` fails if a run may take the place of one that has a write under way.
They replace the mesh's test of the rule that has gone. `TestADeadProcesssWriteThatComesFirstShutsNoLiveOneOut` guards the other side. On real boxes none of 20 rounds shows it.

**Cost.** A proposal has a new field of 10 bytes, which earlier builds ignore. The log and the disk are as they were. Both the leader and the restarted box need this build, where the rule by connections needed only the leader.
A write that meets a change of seats, or comes from a restarted box that is behind, waits for its box to catch up, and up to 200 ms more.
If the dead process's only write reached the leader and made no entry, its successor's first waits for any entry, which is a tick at worst: 10 s.

**Attack.** A first independent check found nothing. On real boxes none of 11 rounds showed the bug, nor did 9 with two restarts, or with the leader paused or killed just after the cut. Boxes that were killed under load, and started
by turns on this build and an earlier one, took a write at once, under leaders of either. None of 2,475 writes failed through drains, a join and a voter's revocation, and writes went on after a forced recovery.
The two tests fail without the fix. They check the outcome where the mesh's test checked the rule, so are no less strict. They still pass if a run may take over while the last one's write is under way.

A second saw both tests fail without the fix. They are stricter than the one that went, since they judge the confirmed version and send the late write on a live connection; only a box of an earlier build, which the old rule covered, is no longer covered.
On real boxes a write was taken within 0.1 s of the box being ready after 30 restarts, changes to and from `3bf9247d`, and old and blank disks, and the leader's memory did not grow over 15 of them. It took 1.8 s at most with the leader paused,
and 3.8 s at most around a forced recovery. The wait for a tick did not show in 26 tries. Of two live clones of one box, both writing, one now waited up to 16.8 s (0.3 s before), though none was refused. A thin link was judged only by reading.
It found an old sibling: an announcement is outside the rule, so a dead process's wrong address stayed in the roster in 11 of 16 rounds (`dead-process-announces-late`).
