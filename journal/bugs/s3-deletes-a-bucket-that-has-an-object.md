# s3-deletes-a-bucket-that-has-an-object: a put and the deletion of its bucket both succeeded

**Found by** an independent tester of S3 tools and browsers.

**Showed.** The bucket went on with its object, and without its lifecycle and CORS rules.

**Cause.** Each tested for the other only as it began.

**Fix.** Each step of the deletion has the bucket as its `Basis`, and a put has the bucket's mark. A deletion that is overtaken between steps puts the settings back.

**Test.** `TestOfAPutAndItsBucketsDeletionOnlyOneSucceeds` in `internal/frontend/s3`.

**Cost.** The bucket's name once more in each S3 publish's entry. The settings are away for a moment if a deletion is overtaken.
