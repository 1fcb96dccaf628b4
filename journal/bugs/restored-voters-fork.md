# restored-voters-fork: voters that were all put back from a backup gave 15 version numbers twice

**Found by** the independent reviews of `903b918`.

**Showed.** The trusted machines were restored, credentials and all, from further back than the log reaches. They elected a leader
and went on from the past, while every ordinary box had the signed history since.

**Cause.** Voters compared logs only with trusted boxes. An ordinary box's word was followed up by asking for its entries, and
dropped when its log did not reach back far enough.

**Fix.** Any box can show its signed head (`ledger/witness`). A voter that starts with no leader asks six ordinary boxes, and a
trusted box exchanges heads with any whose entries don't continue its own. Voters that have yet to have a leader give no vote to a log that can't hold such a head.
For any others it proves a fork, and the leader [commits an alarm](../fork-alarm.md). The way on is a forced recovery from a copy of an ordinary box's `ledger/`, which the guide now has. Voters
that are restored where no such box is in reach can't know, and raise the alarm only when one is.

**Test.** `TestRestoredVotersWaitUntilAnOrdinaryBoxsCatalogueIsRecoveredFrom` in `internal/ledger`, which
fails without the fix, and `fork_test.go` there. The case prints "the restored boxes caught up first, or waited".
`TestAMajorityOfTheVotersIsRestored` in `lab/faults` does it to real boxes under load. As first written it failed once: a publish was acknowledged 2 ms before
all three voters were killed and put back, so no disk that was left had its record. No promise covers that, so its writers now wait until one other box has heard.

**Cost.** One new kind of message. An election after a restart takes up to 1 s more if an ordinary box is silent.

**Attack.** An independent check read the rules for a way in which a head of the true history, or of an earlier epoch, could stop sound
voters, and found none. It showed the thief's stop, and its cure, in [witness-of-another-history](witness-of-another-history.md). The case passes.
