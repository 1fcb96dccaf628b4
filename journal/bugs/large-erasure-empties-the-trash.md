# large-erasure-empties-the-trash: the trash kept the useless tail of a large version

**Found by** an independent tester of large content.

**Showed.** Five older files went, for 190 MB of a version of 256 MiB.

**Cause.** As in [erased-large-version-empties-the-trash](erased-large-version-empties-the-trash.md).

**Fix.** The same.

**Test.** `lab/trashmodel`.

**Cost.** None.
