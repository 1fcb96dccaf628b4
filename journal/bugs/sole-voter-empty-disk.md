# sole-voter-empty-disk: the only voter never votes again after it comes back on an empty disk

**Found by** an independent tester of the core.

**Showed.** In a network with one trusted box, that box was started on an empty data disk. It caught up in full, and publishing stayed stopped until a forced recovery.

**Cause.** A voter that has lost its seat's file waits for a leader to catch it up, and there can be none.

**Open.** A fix was built, and undone. The only voter took its seat afresh once it had all that its `progress` file said that it had. An independent tester
then showed `sole-voter-old-credentials-fork`: with credentials from a copy, or after a reboot, that file is behind. The box led from the first lagging boxes that it met, and gave
16 version numbers twice. To be sure it would have to hear from all but one of a roster that it can't know to be the newest. A forced recovery loses nothing here, and gives no number twice.

**Test.** `TestTheOnlyVoterVotesAgainOnAnEmptyDiskOnceItHasAllThatItHad` in `internal/ledger` is expected to fail.
`TestTheOnlyVoterOnAnEmptyDiskDoesNotLeadByAnOldRecordOfItsProgress` fails with that fix put back.

**Cost.** None.

**Attack.** An independent tester showed that fork on real boxes, twice with credentials from a copy and once after a reboot. With the fix undone, the box waits
in both cases.
