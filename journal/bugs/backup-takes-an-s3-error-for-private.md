# backup-takes-an-s3-error-for-private: a backup took an error from S3 for proof that the bucket was private

**Found by** an independent tester of standards and libraries.

**Showed.** A second of 503s at the unsigned request sent private bytes to a public bucket.

**Cause.** Any error meant no.

**Fix.** Only 401 and 403 do. Anything else ends the backup.

**Test.** `TestOnlyARefusalShowsThatAnS3BucketIsPrivate` in `internal/custody/backup`.

**Cost.** A server that refuses unsigned requests with another status can't take a backup that has anything private.
