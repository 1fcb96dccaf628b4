# undo-over-an-origins-file-leaves-404: an undo succeeds, and the origin's file stays hidden

**Found by** [an independent check](../audits/undo-origins-trash-and-floods.md).

**Showed.** A file was fetched, a publisher replaced it, and S3 deleted that version. The name was 404, also after a purge.

**Cause.** Erasing a publisher's newest version leaves a publisher's deletion, which no purge ends. A repeat [would be worse](s3-undo-adopts-an-origins-file.md).

**Open.** The erasure should leave the kind of deletion that has the name fetched again. That was not tried. It needs no new rule: an erasure's entry already passes its `Origin` on to the deletion, so `Erase` lacks only a way to ask for that. But a tool that clears away markers, or empties a bucket, would then lift a takedown, so that should hold for an upload alone. Publish the file to get it back.

**Test.** None yet.
