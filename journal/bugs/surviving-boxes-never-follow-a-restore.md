# surviving-boxes-never-follow-a-restore: boxes that outlived a restore stayed in the old epoch

**Found by** an independent tester of the operator's tools.

**Showed.** They served a deleted file and a closed bucket, marked stale, though the new trusted boxes reached them.

**Cause.** A box looked for the ledger only among its own roster and seeds, and the new machines were in neither.

**Fix.** A box with no beat also asks the last box that connected and that its roster lacks. That one has joined since, so it has later entries.

**Test.** `TestABoxWithNoBeatAsksOneThatHasConnectedAndThatItsRosterLacks`.

**Cost.** One bare poll a second, while that lasts.
