# snapshot-needs-a-trusted-box: a box that the log has left behind can't catch up with an ordinary site-mate

**Found by** the simulation.

**Showed.** In the simulation (`-disks`, seeds 49 and 2613 at a290c2d), where logs are very short. A box's disk was read-only for a while, and then its
site was cut off. Its ordinary mate had a version that it never got. Having failed to record entries, it refused every read, and went on doing so.

**Cause.** The mate's log no longer reached back far enough, and only a trusted box can seal a snapshot. None that had got so far was in reach.

**Open.** No fix was tried. An ordinary box's catalogue can't be believed without a seal, so every box would have to keep a sealed snapshot
and the log since. A real box has to be some 16 MB of entries behind. Seed 2866 was the judge's fault: that box was alone, and a box that has failed
to record entries [refuses until it has them](../../docs/design/custody.md). One of the judge's two rules allowed for that, and now both do.

**Test.** `TestABoxThatTheLogHasLeftBehindCatchesUpWithAnOrdinaryMateInACut` in `internal/ledger` shows it, and is expected to fail.

**Cost.** None.
