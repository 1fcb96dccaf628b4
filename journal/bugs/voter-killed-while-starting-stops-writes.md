# voter-killed-while-starting-stops-writes: a kill was taken for a reboot

**Found by** an independent tester of the ledger.

**Showed.** With another voter down, writes stopped until an operator vouched.

**Cause.** The seat's file was replaced before its note named the new one.

**Fix.** The note names both before the rename.

**Test.** `TestASeatMatchesItsNoteOnEitherSideOfARewritesRename`.

**Cost.** None.
