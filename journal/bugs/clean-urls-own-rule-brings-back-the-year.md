# clean-urls-own-rule-brings-back-the-year: a rule for a clean URL undid its file's `no-store`

**Found by** an independent check of the fixes.

**Showed.** `/account` was public for a year.

**Cause.** Once a rule for that path named the header, it got the path's whole value.

**Fix.** Only that rule's lines are applied to the file's headers.

**Test.** `TestACleanURLsOwnRuleBringsBackNothingThatItsFileTookOff` in `internal/frontend/web/rules`.

**Cost.** None.
