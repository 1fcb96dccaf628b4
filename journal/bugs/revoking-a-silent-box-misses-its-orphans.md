# revoking-a-silent-box-misses-its-orphans: `revoke` can't count files that no other box has heard of

**Found by** an independent tester of custody.

**Showed.** A box had files that a recovery had given up, and died before they were adopted. It was revoked without `--force`.

**Cause.** No ledger has such a file, so only its box can tell of it.

**Fix.** The count that the box last gave is used. If it gave none, nothing differs from a box with no such file, and to refuse both would make `--force` the habit for every dead box. But only a recovery makes
an acknowledged version an orphan. So until that is confirmed, a silent box is not revoked without `--force`. And a revocation no longer strands a file: [the guide](../../docs/guides/lost-and-found.md#a-revoked-boxs-files)
brings the disk back under a new name. A silent box's trash needs no count, since it is only ever taken from its disk by hand, revoked or not.

[An independent check](../refuting-the-limits.md) proposed that each box tell the ledger once it has no orphans. That was not built. The boxes that are gone for good would never say so, and the guide's last step is to revoke those.

**Test.** `TestASilentBoxThatToldOfNoOrphansIsNotRevokedWhileARecoveryIsUnconfirmed`, and `TestRevokingASilentBoxLosesNoFileThatARecoveryGaveUp` on real boxes.

**Cost.** Before a recovery is confirmed, revoking any silent box needs `--force`.
