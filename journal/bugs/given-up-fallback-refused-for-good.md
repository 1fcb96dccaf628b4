# given-up-fallback-refused-for-good: a client that saw a given-up fallback at a route is refused it, though the fallback is published again

**Found by** an independent check of the fix for [fallback-hides-a-lost-page](fallback-hides-a-lost-page.md), which caused it.

**Showed.** After a forced recovery, a client with no cookie sent the tag or the number of a given-up index to a route. It got 503, even once the index had been published again.
The refusal said to publish the route's name, which never existed. The same client was served at `/index.html`, and one with cookies was served at the route.

**Cause.** A given-up version's record is gone, so nothing says whether it was the page's or the fallback's. Without a cookie it is taken for the page's.

**Open.** No fix has been built yet. Taking it for the fallback's would bring back the wrong answer that the earlier fix ended. A fallback's tag could say that it is one,
but a bare `Tidewater-Min-Version` can't. The client is served once it stops sending that version.

**Test.** `TestKnownIssueARouteIsServedOnceItsGivenUpFallbackIsPublishedAgain` in `internal/frontend/web` is expected to fail.

**Cost.** None.
