# Changed tests: the voters, drains and certificates

An independent check compared each existing test that changed since c26a92f with what it was. None was deleted, and none had to be restored.

- `TestABoxThatWasShelvedForMonthsComesBackAtANewAddress` in `internal/box`: changed only as far as [long-cut-never-heals](../bugs/long-cut-never-heals.md) requires. An ordinary member must now come back with no token. The old demand, a refusal and then a new token, is made of a drained box.
- `TestAVoterWithoutItsVoteShowsInMetricsAndStatus` in `internal/box`: stricter. It also reads `/readyz`.
- `FuzzOrdinaryBox` in `internal/ledger`: stricter. It sends one more kind of message.
- `TestCertificatesRenewThemselvesButOnlyForMembers` in `internal/transport/enrol`: as strict. An argument that no longer exists was dropped.
- The harnesses of `internal/box`, `internal/ledger` and `internal/transport/enrol`: as strict. They have new options, which are off unless a test sets them, and one method has a new name.

A later independent tester judged two more. `TestAClearanceAlwaysCoversWhatWasCommitted` is stricter: it keeps its demand, and makes it of the lowered bound
too. It fails if that bound is taken from too few answers.

`TestAThiefThatKeptAHeadOfAnotherHistoryCannotStopTheLedger` makes the same demands, and is still expected to fail. Its head is now one of a true fork, which is
the part of [the bug](../bugs/witness-of-another-history.md) that is open. A second ledger's head has a test of its own, which fails without the fix. No test
now shows the head of a second ledger that an earlier build founded, which is open too.
