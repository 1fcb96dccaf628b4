# k03-recovery-drops-what-the-old-leader-confirms: what the old leader acknowledged between a recovery and its box's start was lost

**Found by** the project's own list of assumptions, and shown by an independent tester of the promises.

**Showed.** Every box then served the version before.

**Cause.** The command chose its history, and left the voters running.

**Fix.** It durably halts every box that answers, and only then takes the last of their entries. A halted box neither votes nor counts toward an acknowledgement until it is in the new epoch. If a trusted box that has a leader can't be halted, the command stops.

A tester of this fix found two faults in it. A second recovery opened the first one's epoch again, so the halt now carries that epoch, signed, and later recoveries pass it. And a command that stopped left boxes halted, so it now asks first, and takes a halt back.

**Test.** `TestTheVotersThatARecoveryReachesAcknowledgeNothingUntilItsBoxHasStarted` in `internal/box`.

**Cost.** If the recovered box never starts, writes wait for a recovery on another.
