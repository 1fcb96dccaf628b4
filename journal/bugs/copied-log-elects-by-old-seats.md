# copied-log-elects-by-old-seats: voters that had copied a log elected a second leader

**Found by** an independent review of the ledger and custody, before any release had it.

**Showed.** In the ledger's simulation, 5 runs of 5. Two of five voters lost their seats. All stopped before two of the rest had applied either change. The two that had gone came back, and copied the log.
In a cut they then elected a leader with one other, by three of five, while two of the three real voters elected another. Both sides signed an entry at one position.

**Cause.** Raft changes seats one at a time, and never sends a change without saying that the one before is committed. A copied log came with no such word, so its new owner stood by seats that were two changes old.

**Fix.** A voter that copies a log takes its last change but one as committed, and Raft applies that before it stands.

**Test.** `TestVotersThatCopyALogWithTwoChangesOfSeatsElectNobodyByTheSeatsBeforeBoth` in `internal/ledger`.
