# s3-range-is-refused-once-another-name-expires: one expiry shut old S3 tools out of a whole bucket

**Found by** the independent check of the promises.

**Showed.** A bare later range of a name's only version got 412, 88 times in one run.

**Cause.** [The fix for joins across an expiry](s3-range-joins-versions-across-an-expiry.md) went by one number for the bucket.

**Fix.** From format 5, a bucket keeps the largest forgotten size for each of 4,096 hashes of names. A range is refused only if it could be of such a version. For each of 4,096 hashes of a name without its last number, it also keeps the highest such number. So a live stream's new names are never taken for its old ones.

**Open.** A name that shares both hashes, and has no higher number, is still refused: random names in a bucket that has forgotten thousands, or a stream that counts from the start again. An exact answer would need a row for every name for ever.
Names that were forgotten before format 5 [count for a day](end-of-upgrade-lets-an-s3-range-join-two-versions.md) after it begins.

**Test.** `TestHowLargeAForgottenNameWasOutlastsIt` and `TestAStreamsNextNamesAreNotTakenForThoseThatWereForgotten` in `internal/ledger/catalog`. `TestANewNameIsNotTakenForAnyOfManyThatWereForgotten` is expected to fail.

**Cost.** Up to 8,192 small rows for each bucket that forgets names.
