# empty-bucket-flag-grants-all: an unset variable made a token for every bucket, and a publish unconditional

**Found by** the independent reviews of `903b918`.

**Showed.** `token create --bucket ""` made a token for every bucket. So too `put --if-match ""` published whatever was
there, `invite --name ""` admitted any box, `serve --tls-cert ""` spoke plain HTTP, and `deploy --immutable a/,` had
browsers keep every file for a year.

**Cause.** An empty value passed for one that was left out, and that means no limit.

**Fix.** Every command refuses an empty argument, flag or item of a list, but for the flags that are marked as taking one.
The admin port refuses an empty list of buckets. The HTTP and S3 ports already refused empty conditions.

**Test.** `TestAnEmptyValueIsNotTakenForOneLeftOut` in `internal/cli` and `TestAnEmptyListOfBucketsIsNotEveryBucket` in
`internal/auth/access`, which fail without the fix. The case prints "an empty --bucket grants nothing".

**Cost.** A script that passed an empty value on purpose must leave the flag out. A quota is taken away by 0, and no longer
by nothing.

**Attack.** An independent check reran the case and read the fix for other ways in, and found none.
