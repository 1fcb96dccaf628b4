# open-uploads-take-all-disks: a bucket with a quota of 1 MB reserved 6 GB, and kept it after its token was revoked

**Found by** the independent reviews of `903b918`.

**Showed.** Fifteen uploads declared large sizes, sent 1.1 MB each and then trickled. Every other bucket got 507, and still
did 100 s after the revocation.

**Cause.** The declared size was reserved on three boxes at once. The quota and the token were looked at only at the commit,
whose time the client chose.

**Fix.** The gate of [publish-flood](publish-flood.md) refuses a length that can't fit the quota, after asking the ledger
for its latest word. A bucket's open uploads and its S3 parts at a box must fit together, and a body of unknown length is
counted as it comes. With no quota, open uploads declare a quarter of a disk at most, or one upload for each token. An open
upload's token is checked each second, even while it sends nothing, and it must bring 256 KiB a minute.

**Test.** `TestAnUploadThatSendsNothingIsStillJudgedByItsQuotaAndItsToken` in `internal/box`,
`TestPartsMustFitTheirBucketsQuota` in `internal/frontend/s3`, and in `internal/httpd/intake`
`TestABucketsOpenUploadsMustFitItsQuota`, `TestOneTokenCannotDeclareTheDisksFull`,
`TestARevocationEndsUploadsThatSendNothing` and `TestAnUploadMustKeepMovingAndItsLineIsNotEndless`, which fail without the
fix. The case prints "other buckets could publish".

**Cost.** An upload below 35 kbit/s for a minute gets 503. An abandoned multipart upload counts against its bucket's later
parts until it is aborted, or for an hour.

**Attack.** An independent check reran the case and read the fix for other ways in, and found none.
