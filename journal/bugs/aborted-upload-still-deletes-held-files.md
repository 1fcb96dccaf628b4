# aborted-upload-still-deletes-held-files: an upload that filled a box deleted held files, and was then aborted

**Found by** an independent check of [a fix](refused-s3-upload-deletes-held-files.md).

**Showed.** S3 parts filled each trusted box in turn. 13 of 80 released versions were then held nowhere, and 7 in another run.

**Cause.** Giving demand copies their room back began by deleting held files, and the parts counted as floor.

**Fix.** Only kept copies make way for that, on proof. A version's copy that arrives during such an upload may still take its own size from held files.

**Test.** `TestAnUploadThatFillsABoxAndIsAbortedDeletesNothingThatARuleErased` in `internal/custody/keep`.

**Cost.** Demand copies may be short of room until the upload ends.
