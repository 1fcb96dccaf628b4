# backup-to-s3-dies-in-a-blip: half a second of 503s ended a backup to S3

**Found by** an independent tester of standards and libraries.

**Showed.** It exited 1, with no snapshot.

**Cause.** The library allows a client 35 retries in all, for 48 transfers, and its pauses came to under a second.

**Fix.** No such quota, and 25 attempts over more than a minute. A 429 and a body that breaks off are tried again too, and a connection on which nothing moves fails after two minutes.

**Test.** `TestEveryTransferOutlastsAnS3OutageThatAllMeetTogether` in `internal/custody/backup`.

**Cost.** What is read from S3 goes through a temporary file.
