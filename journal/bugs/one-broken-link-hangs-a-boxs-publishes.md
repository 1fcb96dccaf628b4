# one-broken-link-hangs-a-boxs-publishes: a box that reaches every voter but the leader can't publish

**Found by** an independent tester.

**Showed.** Each write there got 503 after 20 s, and the next in line after 37 s, until the link was mended.

**Cause.** A command goes only straight to the leader. The box waits for as long as it hears the leader's beats, and those come by way of other boxes.

**Open.** No fix has been tried.

**Test.** `TestKnownIssueAVoterThatReachesAllButTheLeaderCanPublish` in `internal/ledger` is expected to fail.
