# undone-file-outlasts-its-erasure-by-number: after an S3 undo, `rm --version` erases one of a file's two numbers

**Found by** [an independent check](../audits/undo-origins-trash-and-floods.md).

**Showed.** Erasing the number that S3 lists left the bytes readable by the original's, which S3 lists only from then on. Erasing the original left the repeat served.

**Cause.** Only the S3 port knows that [a repeat and its original are one](../s3.md#undo).

**Fix.** From format 6 the ledger has a row for each repeat. Erasing a file's latest number erases them all, in one entry. An earlier number gets 409, which names the latest: to erase
both would let a tidying of old numbers delete the live file. A repeat of what has been erased meanwhile is refused. Doing this at the HTTP port was set aside, since that would
have to catch up first, and a box with a full disk can't.

**Test.** `TestAFileThatAnUndoRepeatedIsErasedWholeByItsLatestNumberAlone`, `TestAnS3Undo`.

**Cost.** Two more look-ups in each publisher's erasure, and none in a publish or an expiry. A repeat that is made during the upgrade has no row, so its original can be erased alone, as any twin can.
