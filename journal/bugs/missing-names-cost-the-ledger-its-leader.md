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

**Still open.** At `400a02ff`, beside eleven other cases, the case failed: the ledger lost its leader twice, and 32 of 60 publishes were made. That was not traced, and no test in the project shows it.
