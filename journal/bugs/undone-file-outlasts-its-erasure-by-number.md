# undone-file-outlasts-its-erasure-by-number: after an S3 undo, `rm --version` erases one of a file's two numbers

**Found by** [an independent check](../audits/undo-origins-trash-and-floods.md).

**Showed.** Erasing the number that S3 lists left the bytes readable by the original's, which S3 lists only from then on. Erasing the original left the repeat served.

**Cause.** Only the S3 port knows that [a repeat and its original are one](../s3.md#undo).

**Open.** Erasing both at the HTTP port would let a tidying of old numbers delete the live file. Erasing the original along with its repeat would be safe, and was not built.

**Test.** None yet.
