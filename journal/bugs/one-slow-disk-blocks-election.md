# one-slow-disk-blocks-election: a voter with a fast disk never waited for the slow vote that it needed

**Found by** an independent check of the fix for [slow-disks-stop-the-ledger](slow-disks-stop-the-ledger.md).

**Showed.** Three voters, with fsyncs of 7 s at one follower. The leader was killed, and no write was taken in 120 s. Two slow disks elected a leader in 30 s.

**Cause.** The clock that starts elections stood still only for a voter's own disk. The fast voter gave up each election after 2.5 s at most, and
began the next just as the vote arrived.

**Fix.** A candidate that gets a vote after it has given up waits twice as long as that vote took the next time, up to 30 s. It forgets that once
there is a leader. And a voter that has waited over 250 ms for its disk ignores pre-votes. Its answer would leave together with the vote that it is
saving, and let a second fast voter depose the winner. Neither rule comes into play while saves take under 250 ms and votes arrive in time.

**Test.** `TestVotersWithFastDisksWaitForASlowVoteThatTheyNeed` in `internal/ledger/voting`, with three voters and with five. It failed in 5 runs of 5
without the fix, but luck can pass it. `TestACandidateThatGotAVoteTooLateWaitsThatLongForTheNext` plays the other voters, and always fails without the candidate's wait. The case takes a write after 30 s.

**Cost.** The first election is still lost, since that is how the candidate learns. If the slow voter dies during the second, the candidate stands
again up to 30 s later, though it votes for others meanwhile. A pre-vote that is ignored is asked for again within 2.5 s.

**Attack.** An independent tester killed or paused the leader of three and of five voters on sound disks, 48 times before the fix and 48 after: the next write came
within 2.4 s in both. With fsyncs of 0.4 to 7 s, and with the slow voter cut off or paused during the elections, a leader was always elected, and two slow disks of five
at 2 s took 9 to 12 s where they had taken 11 to 41 s. The test is weak, though: it fails in 17 runs of 20 with both rules taken out, in 4 without the rule for
pre-votes, and in none without the candidate's wait.
