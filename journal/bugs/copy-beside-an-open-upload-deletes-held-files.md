# copy-beside-an-open-upload-deletes-held-files: held files went for a shortage that only an open upload had made

**Found by** the developer of [an earlier fix](aborted-upload-still-deletes-held-files.md).

**Showed.** In simulation, an open upload nearly filled a trusted box. A small publish then deleted one of its six held files, and four more went after an hour.

**Cause.** Each reckoning of a shortage counted bytes that were only reserved.

**Fix.** The budget knows which bytes are pending: S3 parts, and staged floor and kept copies. `dropHeld`, which alone deletes held files for room, leaves those out.
An upload that is sealed, and awaits its commit, still counts.

**Test.** `TestACopyThatArrivesDuringAnOpenUploadDeletesNothingThatARuleErased` in `internal/custody/keep`.

**Cost.** Until the upload ends, a copy that doesn't fit beside it is refused at that box, unless kept copies can go on proof. Each reservation takes the budget's lock twice more.
