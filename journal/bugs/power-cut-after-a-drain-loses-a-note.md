# power-cut-after-a-drain-loses-a-note: a trash file that was handed on lost its name

**Found by** an independent tester of storage, and again by `lab/trashmodel`.

**Showed.** After a power cut just after a drain, one of a file's two notes was empty.

**Cause.** A box said that it had the file up to a second before the note was synced.

**Fix.** It syncs the note first.

**Test.** `TestTheTrashThatADrainHandsOnKeepsItsNamesThroughAPowerCutJustAfter`.

**Cost.** One more sync for each file that is handed on.
