# rotten-copy-is-never-read-again: a file that had been put right did not count until a restart

**Found by** an independent tester of custody.

**Showed.** By reading. One wrong read condemned a copy, even for `fsck`.

**Cause.** `Verify` answered from memory.

**Fix.** It reads the file.

**Test.** `TestACorruptCopyCountsAgainOnceItsFileHasBeenPutRight`.

**Cost.** A corrupt copy is hashed at each scrub, like any other.
