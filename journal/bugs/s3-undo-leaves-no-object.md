# s3-undo-leaves-no-object: `mc undo` said "reverted", and the name was 404

**Found by** an independent check.

**Showed.** `mc undo` of an upload or a deletion succeeded, and left no object.

**Cause.** Erasing a name's newest version records a deletion.

**Fix.** The S3 port [publishes the version before again](../s3.md#undo).

**Test.** `TestEachUndoGoesBackOneUploadOrDeletion`, and the others in `undo_test.go`.

**Cost.** An undo copies the bytes, and needs room for them.
