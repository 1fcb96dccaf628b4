# two-old-disks-fork: two voters that knew that their disks were old voted anyway

**Found by** the independent reviews of `903b918`.

**Showed.** Two voters came back on old disks, beside a deposed leader with a long tail of doomed entries. The four elected it,
and two acknowledged version numbers were given again.

**Cause.** A voter that was short of its recorded progress was cleared by any log that was long enough. Length says nothing of
which entries a log has. And the others counted its disk as a good one.

**Fix.** A voter says in its status that its disk is old, until it has caught up in its seat, and whether it is still short. The comparison
counts such a disk as bad, so two of them among four answers clear nobody. A voter that is short waits for the entries themselves,
unless it is the only voter, or all have answered and the rest are exactly half: then they can't commit without it, and one of
them has every committed entry.

**Test.** `TestTwoVotersThatKnowTheirDisksAreOldWaitForTheThird` in `internal/ledger`, which fails without the fix. The case
prints "the two waited, and nothing was lost".

**Cost.** With two old disks and no leader, all the voters must answer, where four of five did. Two new fields in a voter's
status.

**Attack.** An independent check restarted the two voters once they had caught up, and lost a record: see
[restart-hides-an-old-disk](restart-hides-an-old-disk.md). The case passes.
