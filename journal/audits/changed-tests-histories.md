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
