# abandoned-write-undoes-a-later-one: a write that its client had given up on replaced a later one, confirmed at another box

**Found by** an independent check of the doors.

**Showed.** A client sent a write to a box that was paused, gave up, and wrote again at another, which confirmed it. The first box woke, and undid that 10 times of 10, also with stock `aws`. So did a write that was abandoned in mid-commit, in a short cut, 12 times of 12.

**Cause.** A box ordered only its own writes, and looked at a client only before the commit.

**Fix.** [A fence that the ledger tests](../write-fence.md), for writes, deploys, rollbacks and settings.

**Test.** `TestWritesAbandonedAtAPausedOrCutOffBoxUndoNoLaterOnesAtAnother` in `lab/e2e/tools`, and `TestAChangeThatIsAbandonedInMidCommitUndoesNoLaterOneAtAnotherBox` in `internal/ledger`.

**Cost.** Five boxes that write one name with no pause commit 20 a second, where they did 45.
