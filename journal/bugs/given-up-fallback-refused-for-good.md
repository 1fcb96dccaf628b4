# given-up-fallback-refused-for-good: a client that saw a given-up fallback at a route is refused it, though the fallback is published again

**Found by** an independent check of the fix for [fallback-hides-a-lost-page](fallback-hides-a-lost-page.md), which caused it.

**Showed.** After a forced recovery, a client with no cookie sent the tag or the number of a given-up index to a route. It got 503, even once the index had been published again.
The refusal said to publish the route's name, which never existed. The same client was served at `/index.html`, and one with cookies was served at the route.

**Cause.** A given-up version's record is gone, so nothing says whether it was the page's or the fallback's. Without a cookie it is taken for the page's.

**Fix.** A tag whose number is a fallback's own ends in `-f`, and is not taken for a page's.

**Open.** No fix is possible for a client that sends only `Tidewater-Min-Version`. Take two ledgers that gave up the same number, one of the fallback and one of a page at that address. After the recovery
they have the same records, and their clients send the same request. The second must be refused, so the first is too. It is served once it stops sending that version.

**Test.** `TestARouteIsServedOnceItsGivenUpFallbackIsPublishedAgain` in `internal/frontend/web`, which fails without the fix. `TestKnownIssueSoItIsToAClientThatSendsOnlyTheNumber` is expected to fail.

**Cost.** A route's tag is no longer spelt as the fallback's own, though the two still match. A box of an earlier build is bound by such a tag, but answers it with 200 in place of 304.

**Attack.** An independent tester had a real recovery give up a fallback, a page's new version and a new page. Each tag and number was refused, and once the fallback was
published again only the route's tag was served. Its test fails without the suffix.
