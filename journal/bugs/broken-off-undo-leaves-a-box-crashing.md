# broken-off-undo-leaves-a-box-crashing: a second trial ended the first program's probation

**Found by** an independent tester of the operator's tools.

**Showed.** A box lost power while a bad release was being undone, and then started that release for good.

**Cause.** `Switch` forgot the probation and the former program.

**Fix.** Both are carried through the trial. If that passes, the box may go back to the last proven program.

**Test.** `TestAProbationGoesOnAfterTheTrialThatBrokeItOffHasFailed` in `internal/upgrade/launch`.

**Cost.** It is the installed program that goes back, so a box whose package is 0.4.0 has the fault until that is replaced.
