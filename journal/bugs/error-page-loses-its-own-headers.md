# error-page-loses-its-own-headers: an error page came without its headers

**Found by** an independent tester of the riders' port.

**Showed.** A gzipped one was garbage, and had no policy.

**Cause.** It was sent by code of its own.

**Fix.** It gets its headers as any file at another path does, less those for caches, and is marked if it is stale.

**Test.** `TestAFileHasItsOwnHeadersByEveryPath` in `internal/frontend/web`.

**Cost.** None.
