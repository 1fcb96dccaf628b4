# origin-conditions-trust-a-stale-copy: `If-Match` succeeded against a purged copy

**Found by** an independent check of the fix for origin-conditions-miss-what-made-way.

**Showed.** With an origin that took over 1 s or was down, a conditional write went by the old copy, and overwrote for good what the origin had since changed.

**Cause.** The condition's fetch was an ordinary read, which takes a stale copy after 1 s.

**Fix.** For HTTP and S3 alike, that fetch waits up to 3 s for the origin, and is refused rather than stale.

**Test.** `TestAConditionIsNotTestedOnACopyThatTheOriginHasNotConfirmed` in `internal/read/origin`, and `TestIfMatchIsNotTestedOnAStaleCopyFromAnOrigin` in `internal/frontend/s3`.

**Cost.** A conditional write of a fetched name gets 503 while its copy is overdue and the origin is down or takes over 3 s, or while the box is out of touch.

**Attack.** An independent check saw both tests fail without the fix, and reran the first case on real boxes, once for each build. With an origin that took 1.5 s, a `PUT`, an S3 `PUT` and a `DELETE` with the old tag got 412, and a create of what the origin had deleted got 201.
With one that answered 500, all four got 503. A build from before the fix got all eight wrong.
