# new-leader-expires-early: a name that was published just after an election expired up to a second early

**Found by** an independent tester of the fix for [elections-stop-expiry](elections-stop-expiry.md), which caused it.

**Showed.** After 16 s with no leader, and with a voter still paused, a name was released 0.14 to 0.37 s before its time.

**Cause.** An age is 15 s less than the ledger's time says. That must cover the next step, and the wait between its readings and its entry. A new leader's first step could take all of the 15 s.

**Fix.** That step is at most 10 s, as a tick usually is.

**Test.** `TestANewLeaderMakesUpNoMoreThanATick` in `internal/ledger/voting`, which fails without the fix. The case passes.

**Cost.** None.

**Attack.** An independent tester, who had found it, ran the case four more times on the fix, and nothing expired early.
