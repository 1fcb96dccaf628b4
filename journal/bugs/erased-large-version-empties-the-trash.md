# erased-large-version-empties-the-trash: a version that could not fit took the older ones with it

**Found by** an independent tester of storage.

**Showed.** A rule erased 272 MiB. 56 of 60 older files went, and the version was not whole either.

**Cause.** Each part was judged as a file of its own.

**Fix.** A version's parts arrive together, and [go together](../trash.md).

**Test.** `lab/trashmodel`, and `TestThePartsOfEachVersionAreListedTogether`.

**Cost.** The oldest files' notes are read once after a start, as their turn comes.
