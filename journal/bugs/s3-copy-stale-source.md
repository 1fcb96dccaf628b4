# s3-copy-stale-source: an S3 copy published a stale source, and undid an acknowledged write

**Found by** the independent reviews of `903b918`.

**Showed.** At a box that was cut off, a copy onto itself was retried across the heal, and published bytes that had been
replaced 20 s before it began. `UploadPartCopy` got 200 in the cut.

**Cause.** The source was bounded by the box's own catalogue. Only the publish that followed waited to be in touch.

**Fix.** Every copy first catches up with the ledger, and refuses a source that is marked stale. A copy onto itself is
conditional on its source's version, and gets 503, which tools retry, if another write came between.

**Test.** `TestACopyIsOfTheSourceThatWasNewestWhenItBegan`, `TestABoxThatIsCutOffCopiesNoPart` and
`TestACopyOntoItselfUndoesNoWriteThatCameMeanwhile` in `internal/frontend/s3`, which fail without the fix. The case prints
"the copy has the newest bytes", and for parts a refusal.

**Cost.** A ledger entry and its round trip for each copy or copied part. No part is copied in a cut.

**Attack.** An independent check tried copies in parts, with a write between or after them, and sources that name a version.
It found [s3-copy-in-parts](s3-copy-in-parts.md). `mv` is a copy and a plain deletion, as on AWS, so it hides a write that
came between them, whose version is kept.
