# undo-over-an-origins-file-leaves-404: an undo succeeds, and the origin's file stays hidden

**Found by** [an independent check](../audits/undo-origins-trash-and-floods.md).

**Showed.** A file was fetched, a publisher replaced it, and S3 deleted that version. The name was 404, also after a purge.

**Cause.** Erasing a publisher's newest version leaves a publisher's deletion, which no purge ends. A repeat [would be worse](s3-undo-adopts-an-origins-file.md).

**Fix.** The S3 port asks for the kind of deletion that has the name fetched again. That needs no new rule, since an erasure's entry passes its `Origin` on. It holds for an upload alone:
a tool that clears away markers, or empties a bucket, must lift no takedown. Four siblings were found and mended with it:

- The upload covered a file that was never fetched, or had made way.
- Erasing an origin's own marker made a takedown of it.
- The upload covered a takedown, which then outlasted every purge. From format 6 the ledger carries it over.
- The origin had since been taken away. Its file is now repeated, and a module among those is marked, so that it is never run.

**Test.** `TestAnS3Undo` in `lab/e2e/buckets`, `TestAPurgeEndsATakedownThatAnErasedUploadHadCovered`, `TestAnUndoMakesNoServiceOfAModuleThatAFormerOriginLeft`.

**Cost.** Erasing by S3 a notice that was uploaded over an origin's file brings that file back, as it would at Amazon. Undoing a takedown still takes a purge.
