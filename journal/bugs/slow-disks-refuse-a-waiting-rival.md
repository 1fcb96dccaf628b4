# slow-disks-refuse-a-waiting-rival: slow syncs passed for a cut

**Found by** an independent tester of the promises.

**Showed.** With syncs of 0.3 s and no other fault, 60% of waiting rivals got 503.

**Cause.** [A box's only signs of life](k18-abandoned-put-undoes-a-later-one.md) were entries and confirmations, and both wait for disks.

**Fix.** A trusted box now asks the leader and a majority of the voters to answer, which needs none.

**Test.** `TestABoxWhoseConfirmationsAreLateIsOutOfTouchOnlyIfTheVotersDoNotAnswer` in `internal/ledger`.

**Cost.** A call to each voter in place of each of those confirmations.
