# recovery-gives-a-number-twice: a recovery on a deposed leader gave acknowledged numbers to other bytes

**Found by** an independent tester of the operator's tools.

**Showed.** The leader's site was cut off under load. The other voters went on, and were then lost. After a forced recovery on the old leader,
ten numbers that they had acknowledged and served stood for uploads that had never been acknowledged.

**Cause.** A recovery committed all of the seat's log where it stood. The end of that log may have been acknowledged, or a later leader may have written over it, and the seat can't tell which.

**Fix.** A recovery [takes nothing from a seat's log](../recovery.md#which-history), since none of that was acknowledged. The old numbers count as given up.

**Test.** `TestARecoveryOnADeposedLeaderCommitsNoneOfItsUnsignedEntriesAndGivesNoNumberTwice` in `internal/ledger`.
