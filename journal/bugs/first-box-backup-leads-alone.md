# first-box-backup-leads-alone: one voter of five, put back from when it was the only one, led alone

**Found by** an independent tester of the operator's tools.

**Showed.** The first box was backed up, credentials and all, while it was the only trusted one. Four more joined. It was put back, and started in
a cut, or with its ordinary boxes down. It led, said 404 for an acknowledged name, served old and deleted files unmarked, and took an order
that was then lost. When it met the others, all five voters stopped for an operator.

**Cause.** One voter was a network. Its disk from that time had the network's identity, and was its own majority. A first fix had it wait for a box in
another site, and it still led if that box was as old, or if the backup was from before any had joined.

**Fix.** A new ledger takes only enrolments, and answers no read, until it has three voters. It draws its identity only then: see [three to five voters](../three-to-five-voters.md).
A network that an earlier release left with one voter keeps the first fix, and has an alert.

**Test.** `TestAnEarlyBackupOfTheFirstBoxNeitherAnswersNorForks`, `TestAHeadThatAnEarlyBackupOfTheFirstBoxSignedCannotStopTheVoters` and
`TestABackupOfAnOnlyVoterFromBeforeFormat4DoesNotLeadAlone` in `internal/ledger`.

**Cost.** A network needs three trusted boxes.
