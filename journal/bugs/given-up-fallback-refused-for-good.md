# given-up-fallback-refused-for-good: a client that saw a given-up fallback at a route is refused it, though the fallback is published again

**Found by** an independent check of the fix for [fallback-hides-a-lost-page](fallback-hides-a-lost-page.md), which caused it.

**Showed.** After a forced recovery, a client with no cookie sent the tag or the number of a given-up index to a route. It got 503, even once the index had been published again.
The refusal said to publish the route's name, which never existed. The same client was served at `/index.html`, and one with cookies was served at the route.

**Cause.** A given-up version's record is gone, so nothing says whether it was the page's or the fallback's. Without a cookie it is taken for the page's.

**Fix.** A tag whose number is a fallback's own ends in `-f`, and is not taken for a page's. Our clients [send back their last tag](../site-paths.md#clients).
A bare number is still refused: two ledgers that gave it up, one as the fallback's and one as a page's, have the same records afterwards. That is a line in the reference.

**Test.** `TestARouteIsServedOnceItsGivenUpFallbackIsPublishedAgain` and `TestAGivenUpFallbacksNumberIsServedOnlyWithItsTag` in `internal/frontend/web`.
