# a-wrong-date-leaves-s3-sync-skipping-edits: one wrong date is handed down to a name's later versions

**Found by** an independent tester.

**Showed.** Two of three voters' clocks were a year fast for half a minute. Afterwards `aws s3 sync` skipped an edit of the same size. A link that was signed meanwhile lasts a year.

**Cause.** The voters' date may jump by any amount, and each version is dated after the one before, with no bound.

**Open.** No fix has been tried.

**Test.** `TestKnownIssueAVersionIsNotDatedAheadOnceTheVotersClocksAreRightAgain` in `internal/ledger` is expected to fail. The link has no test.
