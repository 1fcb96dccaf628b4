# rm-of-a-mistyped-private-name-succeeds: `rm` reported the deletion of a name that never existed

**Found by** an independent tester of the operator's tools.

**Showed.** In a private bucket it exited 0, and the file that was meant stayed.

**Cause.** Its `HEAD` had no token, and any error but 404 let the deletion go ahead.

**Fix.** As for [rm-denies-a-name-just-published](rm-denies-a-name-just-published.md).

**Test.** `TestRmReportsWhatTheLedgerDidWhateverAReadSays` in `internal/cli`.

**Cost.** None.
