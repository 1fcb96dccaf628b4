# s3-lists-another-bucket-at-a-sites-host: a site's host name gave another bucket's listing

**Found by** an independent tester of the clients.

**Showed.** At the S3 port, to a key that covered that bucket.

**Cause.** Only the read of an object tested the host name.

**Fix.** The port tests it for every read, before it chooses a handler.

**Test.** `TestASitesHostNameGivesNoOtherBucketsListing` in `internal/frontend/s3`.

**Cost.** None.
