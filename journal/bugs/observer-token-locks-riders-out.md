# observer-token-locks-riders-out: refused writes with any token could not be evicted

**Found by** the independent reviews of `903b918`.

**Showed.** 500 refused PUTs a second, with an observer's token, broke 65 of 100 riders' reads at an ordinary box.

**Cause.** A request was vouched for as soon as its token was known, before its scope was checked. It then lingered for 5 s after its
refusal, and riders were evicted in its place.

**Fix.** At the riders' and the S3 port a request is vouched for only once its token allows what it asks, as at the admin port.

**Test.** `TestATokenKeepsItsConnectionOnlyForWhatItMayDo` in `internal/frontend/web` and `TestAKeyKeepsItsConnectionOnlyForWhatItMayDo` in
`internal/frontend/s3`, which fail without the fix. The case passes.

**Cost.** A listing of buckets at the S3 port can now be evicted, like any read.

**Attack.** An independent check reran the case, which passes.
