# missing-names-cost-the-ledger-its-leader: 404s starved the voters

**Found by** a run of 4,000 boxes, and then an independent tester of venues, with 39.

**Showed.** In a minute the ledger lost its leader 9 times, and made 3 of 60 publishes. Each voter had 1.6 times the processor time that it needed with no 404s.

**Cause.** Each box sent 20 rounds a second. That made the voters late, and lateness made more work: each ordinary box put them on trial, with 50 probes a second at
each voter, and looked for other parents. The followers then found the leader slow, so it handed over, and so did its heir. With 1.1 times, that happened with no 404s at all.

**Fix.** Each row adds to those above it, and is one run, on a busy machine.

| change | at 1.6: changes of leader, publishes | at 1.1 |
| --- | --- | --- |
| Rounds are paced by their waits. | 6, 40 | |
| A strained voter has the boxes below it rest. | 0, 60 | 1, 46 |
| A budget in place of that, from 20 rounds a second. | | 1, 35 |
| A strained voter's children ask less of it, and a voter that was slow accuses no heir. | 1, 60 | 1, 53 |
| Strain goes by the run queue, which timers jump. Ordinary boxes probe a trusted one every 5 s. | 1, 54 | 1, 34 |
| The budget begins at 4 a second, and a strained voter grants none. | 0, 60 | 1, 58 |

Only in the last row did the voters come off their limit at 1.1. A change of leader there is one handover. A stolen parent's word no longer makes a box rest.

**Test.** `strain_test.go`, `confirm_load_test.go` and `TestTheLeadIsNotPassedRoundWhenWhoeverHasItIsSlow` in `internal/ledger`, and `TestAnOrdinaryBoxSeldomProbesATrustedOneThatIsLate` in `internal/transport/mesh`.

**Cost.** A 404 at an ordinary box takes up to a second in a flood's first seconds, and below a strained voter. There a new version is seen up to a second later.

## What was left on a busy machine

Beside other load the case still failed, with 2 elections and 32 of 60 publishes.

**Cause.** It was no longer the 404s. With none, the same limit gave one handover and 54 publishes, and with them one and 55. A voter answered 28 polls a second before the flood, and 23 to 32 in it.
The case holds a voter to its share by stopping it, and in a profile the threads' waking took about a third of that share. So a voter that once meets its limit has nothing to spare, and then lateness made work:

| at the first voter, each second | calm | at its limit | now, over the minute |
| --- | --: | --: | --: |
| probes sent or answered | 1.7 | 10.5 | 3.4 and 4.2 |
| handshakes | 1.7 | 3.4 | 0 |

Raft's timeouts of 1.25 s went by the wall clock, so a leader stepped down for answers that were only late. And its goroutine asked the mesh about its peers at each tick, under the lock that each new connection takes.

**Fix.** These were measured only together. The case then passed 10 runs of 10, five at a time beside other load, with 59 or 60 publishes, and one handover in three of them.
- Raft's clock runs up to three times slower while the box is late. Its heartbeats are no fewer.
- Raft's goroutine waits for no lock of the mesh's while its connections are open. Its messages are taken on the connection's reader. Only one new connection at a time waits for that lock.
- An ordinary box's probes of a trusted one are spaced by the network's size, and trusted boxes are its last choice as controls. A box that is late probes other sites less.
- A connection that keeps being shed and opened again is kept for a minute, within the same bound on their number.

**Test.** `late_test.go` in `internal/ledger/voting`, and `coldstart_test.go` in `internal/transport/mesh`.

**Cost.** Voters that are all late take up to 7.5 s to replace a paused or cut-off leader, and not 2.5 s. Among 60 boxes or more, an ordinary one takes minutes to find a trusted one of another site slow, or to clear it.
