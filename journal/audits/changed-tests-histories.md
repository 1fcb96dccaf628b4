# Changed tests: histories, the store and join tokens

An independent check compared each existing test here with what it was before the fixes.

- `lab/sim/soak/planted.go`, the two bugs in `collect.go`: as strict. One still deletes what is pending, and the other still deletes nothing. Only the line that they patch has moved. Both were run, and are caught.
- `lab/sim/soak/planted.go`, `never-fall-back`: as strict. It still takes away every older version, and is caught.
- `custodytest`'s audit of deletions: it excuses only a box that follows a fork's log, which no earlier test has.
- `custodytest`'s ledger: with no fork it gives the answers that it gave. It doesn't model recoveries, which `internal/ledger` tests on the real one.
- The fake catalogues in `read/version` and `read/delivery`: they gained `GivenUp`, which is false in every earlier case.
- `enrol_test.go`: its register's method has a new name and argument.
- `internal/box/dirs_test.go`, `store/cached_linux_test.go`, `store/budget_test.go`: only added to.
- `session/jar_test.go` and `service/network_test.go`: their rigs can be given a recovered history, in which no earlier test has anything given up.

## Uploads in doubt

An independent tester judged the changes in 49dc5a82, by reading and by breaking the code under them.

- The simulation: **as strict, but for the time.** A move to `in-doubt/` is judged as a deletion, and the demand for clean disks is unchanged: it fails if files in doubt are never freed.
  It passes only because the doubt is 20 s there. So it no longer shows that a real box is soon rid of a failed upload, which now takes 30 days after an election. That is the fix's stated cost.
- `TestAnElectionMakesNothingForeign`, `TestAHolderThatLostItsLedgerStillFreesAnUploadThatAPowerCutEnded` and `TestOneVoterThatKnowsItWasPutBackSavesAPublishThatNoBoxHeardOf`: **the longer wait was needed, and they are otherwise as strict.**
  All three fail if the doubt never ends, or if such an upload is called foreign. The first two also fail with no doubt at all. The first now accepts doubt of a released version that is known by its number and its ticket's place, where it demanded deletion.
- The ledger's `storm_test.go`: **as strict about what it guards,** that a refused publish never becomes a version. It accepts doubt of any refused publish, and would not notice doubt with no election. `TestAnUploadCommitsOnceOrNever` does.
- `absence.pml`: **stricter in its histories, and weaker in what it proves.** The box may now follow restored voters with no recovery, and Spin still breaks all five weaker rules. But a file in doubt counts as kept, though it goes in the end. The model says so, and a test that is expected to fail shows it.
