# full-disk-loses-the-names-in-the-trash: what a rule erased on a full disk had no name

**Found by** a reading of the trash's code.

**Showed.** Only in a test: the note was empty for good.

**Cause.** A note was written once, and its error dropped.

**Fix.** Up to 16,384 notes wait in memory, and are tried each second.

**Test.** `TestANoteThatAFullDiskRefusedIsWrittenOnceThereIsRoom`.

**Cost.** None.
