# revokes-at-once-lose-versions: three revocations at once took every copy of some versions, with no warning

**Found by** two independent testers, of the core and of the operator's tools.

**Showed.** Three running boxes were revoked in parallel, without `--force`. All three commands succeeded, and 6 to 14 versions had no copy left on any member.

**Cause.** The fix for [silent-loss](silent-loss.md) checked and then acted. Each check saw the other two holders.

**Fix.** The request says how many boxes had been revoked when its check began, and the leader refuses it if that has changed. The box then checks again, for up to 15 s.

**Test.** `TestBoxesThatAreRevokedAtOnceDoNotEachRelyOnTheOthers` in `internal/ledger`, which fails without the fix.

**Cost.** One more commit for a revocation, and a field in its request, which a leader of an earlier build ignores. Of very many at once, some get 503 and must be given again.

**Attack.** An independent tester revoked three voters of seven trusted boxes at once, each through another box, while publishes went on.
None of 541 versions was lost, and the test fails without the fix.
