# s3-404s-and-listings-are-cached: a cache kept the S3 port's 404s and listings

**Found by** an independent tester of the clients and connectors.

**Showed.** Behind a stock Varnish, a name was still missing 15 s after its publish, and a private listing was still served after its presigned URL had expired.

**Cause.** Only an object's answer had a `Cache-Control`. A cache may keep a 200 or a 404 that has none.

**Fix.** Every answer of the S3 port begins as `no-store`. So does every answer of the admin port, where `/healthz`, `/readyz` and `/metrics` had none either.

**Test.** `TestNoCacheMayKeepAnAnswerThatIsNotAnObject` in `internal/frontend/s3` and `TestNoCacheMayKeepABoxsHealth` in `internal/frontend/admin` fail without the fix. The case passes.

**Cost.** None.

**Attack.** An independent check looked at a real box's answers to some 2,700 requests, at its three ports. Only net/http's own 400s, and 416s for the console's page, had no `Cache-Control`. Both tests fail with the fix undone.
