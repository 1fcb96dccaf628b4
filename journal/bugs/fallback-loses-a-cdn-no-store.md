# fallback-loses-a-cdn-no-store: a fallback dropped a `no-store` that was meant for a CDN

**Found by** an independent check of the fix for [fallback-loses-no-store](fallback-loses-no-store.md), which missed it.

**Showed.** `no-store` in a site's `CDN-Cache-Control` or `Surrogate-Control` was gone at its fallback's routes, and so was a `no-transform`.

**Cause.** All headers for caches were taken off, and only `Cache-Control` was read first.

**Fix.** All are read, and what any forbids goes into the fallback's `Cache-Control`.

**Test.** `TestAFallbackIsNeverKeptMoreWidelyThanItsOwnerAllows` in `internal/frontend/web` fails without the fix. The case passes.

**Cost.** What was forbidden only to a CDN is there forbidden to browsers too.

**Attack.** An independent check saw the test fail without the fix, and the case pass on real boxes. It read which headers are now heeded, and found nothing.
