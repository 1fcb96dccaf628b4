# leaders-readers-stall-every-publish: a leader with more reads than CPU slowed every publish, and kept the lead

**Found by** an independent tester of how lateness spreads, after the collapse among 4,000 boxes.

**Showed.** With readers and half of its CPU at the leader, publishes through well boxes went from 0.1 s to between 0.5 and 2.

**Cause.** Chunks were handled under the fetcher's lock on the goroutine that also brings Raft's messages. Watchers took readers' locks inside `apply`.
And a leader stayed until its commits had taken 2 s for 30 s.

**Fix.** Readers' notices wait their turn on another goroutine, and so do the watchers that share a lock with readers. A leader whose commits take 0.2 s for 5 s hands over to a
voter that would be three times as fast. Publishes were slow for 8 s. [The options](../lateness-stays-put.md#the-lead) are in the journal.

**Test.** `TestTheLedgerIsHeardWhileAChunkWaitsForItsHandler` in `internal/transport/mesh`, `TestAWatcherThatWaitsHoldsUpNoChangeAndThenHearsOfAllInOrder` in
`internal/ledger/replica`, and `TestEachLeaderThatTurnsSlowHandsOverSoonHoweverLatelyTheLeadMoved` in `internal/ledger/voting`.

**Cost.** Each chunk passes between two goroutines. Where the role is too much for every voter, the lead goes round them once in ten minutes, and not one step.
