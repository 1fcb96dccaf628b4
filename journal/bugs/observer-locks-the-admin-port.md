# observer-locks-the-admin-port: an observer's unread answers shut admins out of the admin port

**Found by** following up [unread-listings-lock-the-s3-port](unread-listings-lock-the-s3-port.md).

**Showed.** An observer's token left `/v1/status` unread on 300 connections to a real box. All of 20 requests of an admin's then failed, so that box could not be told to revoke it.

**Cause.** No request with a token was ever evicted, and no token has a share of that port.

**Fix.** Only an admin and the box's own maintainer are kept from eviction. Either may take the box out of service anyway. A bound on each token's open requests was only reasoned about:
it would bound neither the size of their answers, nor the other streams of an HTTP/2 connection that is kept.

**Test.** `TestAnObserverCannotKeepThePortFromAnAdmin` in `internal/frontend/admin`, which fails without the fix. On real boxes none of the 20 now fails.

**Cost.** At a full port an observer's question can be broken off, which widens [signed-read-is-evicted](signed-read-is-evicted.md).

**Attack.** The test fails without the fix. An independent check repeated the case on real boxes, and then had the observer open 1,500 such connections while the admin asked.
None of 40 requests failed, where all did before the fix. It didn't try TLS.
