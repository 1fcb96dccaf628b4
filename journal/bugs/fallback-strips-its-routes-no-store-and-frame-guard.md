# fallback-strips-its-routes-no-store-and-frame-guard: a route lost its guards to its fallback

**Found by** an independent check of the fixes.

**Showed.** `/index.html` took off what `/*` gave, and so did every route that was rewritten to it.

**Cause.** [A file now keeps its own headers](site-home-page-loses-its-no-cache.md), and that included their absence.

**Fix.** A fallback or an error page takes off none of its path's headers.

**Test.** `TestAFallbackKeepsItsRoutesGuards` in `internal/frontend/web`.

**Cost.** None.
