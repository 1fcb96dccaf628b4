# service-call-locks-its-client-out-of-a-cut-off-box: another bucket's publish locked a caller out

**Found by** an independent tester of the fixes.

**Showed.** After one call, a link got 503 at a cut-off box, though nothing in its bucket had changed.

**Cause.** The first fix for service-cookies-tell-which-private-names-exist noted the box's position.

**Fix.** From format 5 the catalogue keeps the last change of each bucket that has private names.

**Test.** `TestACallsCookiesHoldBackACutOffBoxOnlyIfItsBucketHasChanged` in `lab/e2e/services`.

**Cost.** One more row is written for each publish in such a bucket.
