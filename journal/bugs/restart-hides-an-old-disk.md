# restart-hides-an-old-disk: a voter forgot that its disk was old, and an acknowledged record was lost

**Found by** an independent check of the fix for [two-old-disks-fork](two-old-disks-fork.md).

**Showed.** Two voters lost power just after they had saved a record, and came back on old disks. They caught up with what they
knew of having had, and rightly waited for the only other voter that had the record. Then they were restarted, as an operator
would try, and committed another entry in its place.

**Cause.** A disk was old only if it was short of the recorded progress at this very start.

**Fix.** The finding is kept in a file, `ledger/old-disk`, from before the box takes any entry until it has caught up in its seat.

**Test.** `TestARestartDoesNotMakeAnOldDiskGood` in `internal/ledger`, which fails without the fix.

**Cost.** One empty file, which the release before ignores.

**Attack.** An independent tester varied the case of two-old-disks-fork, restarting all four running voters twice. They still waited for the fifth, and nothing
was lost. The two old disks were still short then, so only the test covers two that have caught up.
