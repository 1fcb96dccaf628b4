# newly-private-name-takes-a-services-client-back: a cut-off box ignored the note for private names

**Found by** an independent tester of the fixes.

**Showed.** After `--writable` was set in a cut, a caller went from `new` to `old`.

**Cause.** The first fix for service-cookies-tell-which-private-names-exist applied the note only at a box that knew the name to be private.

**Fix.** The position of that setting is noted for the whole bucket.

**Test.** `TestACallsCookiesHoldBackACutOffBoxOnlyIfItsBucketHasChanged` in `lab/e2e/services`.

**Cost.** A box that lacks the setting refuses that caller the whole bucket.
