# fallback-loses-no-store: caches could store a fallback that its owner had forbidden them

**Found by** an independent check of the fix for [rewrite-to-an-immutable-file-outlives-its-release](rewrite-to-an-immutable-file-outlives-its-release.md), which caused it.

**Showed.** A site whose `_headers` said `no-store` for every path got `no-cache` at its fallback's routes.

**Cause.** That fix replaced the whole of `Cache-Control`, where it had only to end the life.

**Fix.** A fallback keeps a `no-store` or a `private`, whether its path or its file has it.

**Test.** `TestAFallbackIsNeverKeptMoreWidelyThanItsOwnerAllows` in `internal/frontend/web` fails without the fix. The case passes.

**Cost.** None.

**Attack.** An independent check tried nine `_headers` files on real boxes, with `GET`, `HEAD`, a range and a 304. A `no-store` or `private` in `Cache-Control` was always kept.
One in `CDN-Cache-Control` or `Surrogate-Control` is still dropped, and so is `no-transform` (`fallback-loses-a-cdn-no-store`).
