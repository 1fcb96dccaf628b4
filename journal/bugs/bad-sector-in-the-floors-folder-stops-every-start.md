# bad-sector-in-the-floors-folder-stops-every-start: a folder that could not be listed was fatal

**Found by** an independent tester of sick disks.

**Showed.** The box exited at every start.

**Cause.** Only a folder whose `stat` failed was set aside.

**Fix.** So is one whose listing keeps failing. The copies that were listed move to a new one.

**Test.** `TestTheCopiesOfADamagedFolderMoveToANewOne`, in `internal/custody/store`.

**Cost.** What stays in the old folder is outside the budget.
