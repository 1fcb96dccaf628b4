# power-cut-wipes-the-trashs-notes: files that had just reached the trash lost their names

**Found by** an independent tester of the rebuilt trash. 0.4.0 wrote its notes in the same way.

**Showed.** After a power cut of all the trusted boxes, no note named any of 40 files.

**Cause.** A file moved first, and its note was synced up to a second later.

**Fix.** All the notes that are due are written and synced together, and then their files move.

**Test.** `TestAFileHasItsNoteThoughThePowerIsCutAsSoonAsItIsInTheTrash`.

**Cost.** The same syncs, but before the move. A file whose erasure its box missed still moves first.
