# sole-voter-empty-disk: the only voter never votes again after it comes back on an empty disk

**Found by** an independent tester of the core.

**Showed.** In a network with one trusted box, that box was started on an empty data disk. It caught up in full, and publishing stayed stopped until a forced recovery.

**Cause.** A voter that has lost its seat's file waits for a leader to catch it up, and there can be none.

**A fix that failed.** The only voter took its seat afresh once it had all that its `progress` file said that it had. With credentials from a copy, or after
a reboot, that file is behind: the box led from the first lagging boxes that it met, and gave 16 version numbers twice.

**Fix.** No ledger takes a write with one voter: see [three to five voters](../three-to-five-voters.md). The first box of a new network, which has nothing to lose, sits again on an empty disk.
A network that an earlier release left with one voter has an alert, and until it has more still needs a recovery, which loses nothing that was acknowledged.

**Test.** `TestANewNetworkTakesOnlyEnrolmentsUntilItHasThreeTrustedBoxesInTwoSites` and `TestTheFirstBoxMayRestartOrLoseItsDiskBeforeTheNetworkHasFormed` in `internal/ledger`.
`TestTheOnlyVoterOnAnEmptyDiskDoesNotLeadByAnOldRecordOfItsProgress` fails with the first fix put back.

**Cost.** A network needs three trusted boxes.
