# revoking-a-silent-box-misses-its-orphans: `revoke` can't count files that no other box has heard of

**Found by** an independent tester of custody.

**Showed.** A box had files that a recovery had given up, and died before they were adopted. It was revoked without `--force`.

**Cause.** No ledger has such a file, so only its box can tell of it.

**Open.** The count that the box last gave is now used. If it never gave one to the box that revokes it, nothing there differs from a box with no such file.
To refuse both would make `--force` the habit for every dead box, and that skips the check of real last copies. The files stay on the revoked disk.

**Test.** `TestTheOrphansThatASilentBoxLastToldOfCountAsLastCopies` passes. `TestTheOrphansThatASilentBoxNeverToldOfCountAsLastCopies` is expected to fail.

**Cost.** None.
