# snapshot-needs-a-trusted-box: a box that the log has left behind can't catch up with an ordinary site-mate

**Found by** the simulation.

**Showed.** In the simulation (`-disks`, seeds 49 and 2613 at a290c2d), where logs are very short. A box's disk was read-only for a while, and then its
site was cut off. Its ordinary mate had a version that it never got. Having failed to record entries, it refused every read, and went on doing so.

**Cause.** The mate's log no longer reached back far enough, and only a trusted box can seal a snapshot. None that had got so far was in reach.

**Fix.** Every box now cuts [the same checkpoints](../catalogue-store.md), and keeps a trusted box's signature on its own, and the log since.

**Test.** `TestABoxThatTheLogHasLeftBehindCatchesUpWithAnOrdinaryMateInACut` in `internal/ledger`.

**Cost.** One small question for each checkpoint, from each box to its parent.
