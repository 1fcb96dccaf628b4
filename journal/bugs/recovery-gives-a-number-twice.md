# recovery-gives-a-number-twice: a recovery on a deposed leader gave acknowledged numbers to other bytes

**Found by** an independent tester of the operator's tools.

**Showed.** The leader's site was cut off under load. The other voters went on, and were then lost. After a forced recovery on the old leader,
ten numbers that they had acknowledged and served stood for uploads that had never been acknowledged.

**Cause.** A recovery committed all of the seat's log where it stood. The end of that log may have been acknowledged, or a later leader may have written over it, and the seat can't tell which.

**Fix.** Only what is certainly committed keeps its position: what the seat heard was, and, among three voters or fewer, all that it
took from its present leader, since the two are a majority. The rest is applied in the same order just after the new epoch opens, but for
changes of the voters. So nothing in the log is lost, and the old numbers count as given up.

**Test.** `TestARecoveryOnADeposedLeaderGivesNoNumberTwice` in `internal/ledger`, which fails without the fix.
`TestARecoveryOnOneOfThreeVotersKeepsTheNumberOfWhatItNeverHeardWasCommitted` fails without the rule for three voters.

**Cost.** With four or five voters, a publish that was acknowledged just before the failure may come back under a new number, and its old one gets 503.
A publish that was in doubt takes effect after the recovery, so a client that saw a version which was given up may be given that one as newer.

**Attack.** An independent tester reran the case, and recovered on a follower of five voters that had saved 60 acknowledged publishes and never heard of their
commit. All 60 came back under new numbers, with their bytes, and the 20 that were counted had three copies each. A recovery on a leader that had been cut off
for two minutes left every name readable.
