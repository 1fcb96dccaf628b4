# refused-s3-upload-deletes-held-files: an upload that was never published took the room of what a rule had released

**Found by** an independent tester.

**Showed.** An `aws s3 cp` that was too large got 507 at each trusted box. None of ten released versions was then held anywhere.

**Cause.** Any reservation deleted held files: an S3 part's, and a `PUT`'s for its declared length.

**Fix.** The budget deletes none. An upload borrows from the room of demand copies, and held files give that back once it is a version. Only a copy of a recorded version, or a drained keeper's held file, has them make way beforehand.

**Test.** `TestAnUploadThatIsRefusedDeletesNothingThatARuleErased`.

**Cost.** A trusted box refuses open uploads that together need more than its room for demand, and the half of its spare room that is not held. Held files now go before demand copies do.
