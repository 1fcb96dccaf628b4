# revoking-a-silent-box-misses-its-orphans: `revoke` can't count files that no other box has heard of

**Found by** an independent tester of custody.

**Showed.** A box had files that a recovery had given up, and died before they were adopted. It was revoked without `--force`.

**Cause.** No ledger has such a file, so only its box can tell of it.

**Open.** The count that the box last gave is now used. If it never gave one to the box that revokes it, nothing there differs from a box with no such file.
To refuse both would make `--force` the habit for every dead box, and that skips the check of real last copies. The files stay on the revoked disk.

**To try.** [An independent check](../refuting-the-limits.md) found that only a box which told nobody, and never met a recovery, is beyond help:

- The count is only in the memory of the boxes that share a copyset with it. Have `orphansOf` ask those, and take the largest, so that it no longer matters which box revokes, or that it has restarted.
- An acknowledged version becomes an orphan only by a forced recovery or a restore. Have each box tell the ledger once it has none left from before the present epoch, and ask for
  `--force` only for a silent box that has not. That needs a new entry. A network that has had no recovery would never see the refusal.

**Test.** `TestTheOrphansThatASilentBoxLastToldOfCountAsLastCopies` passes. `TestTheOrphansThatASilentBoxNeverToldOfCountAsLastCopies` is expected to fail.

**Cost.** None.
