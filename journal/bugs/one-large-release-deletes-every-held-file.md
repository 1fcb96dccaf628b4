# one-large-release-deletes-every-held-file: a rule erased one large file, and the whole trash went

**Found by** an independent check.

**Cause.** The oldest files went until the rest fitted their share, and the large one never did.

**Fix.** [The trash rule](../trash.md) spares every file that need not go.

**Test.** `TestOneErasedFileThatIsLargerThanTheTrashsShareTakesNoOlderFileWithIt`.

**Cost.** A file that is larger than the share is still not kept.
