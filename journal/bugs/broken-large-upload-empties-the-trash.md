# broken-large-upload-empties-the-trash: an upload that was never published deleted every box's trash

**Found by** an independent tester of storage.

**Showed.** A film of 320 MiB was broken off, and all 100 trash files went.

**Cause.** Its parts had records, and so counted as saved versions.

**Fix.** [The rule](../trash.md) adds up only what a name leads to.

**Test.** `lab/trashmodel`, and `TestAStagedFileIsReadableOnlyOnceItsVersionOrReleaseIsCommitted`.

**Cost.** A large upload that needs the trash's room now gets 507, as a small one does.
