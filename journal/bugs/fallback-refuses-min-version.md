# fallback-refuses-min-version: a deleted page at a site with a fallback got 503 for good

**Found by** an independent check of the fix for [fallback-etag-backwards](fallback-etag-backwards.md).

**Showed.** A client sent `Tidewater-Min-Version` with the version that it had seen of a page, which had since been deleted. With no fault, it got 503.

**Cause.** The fallback stood in for the page, and was older than the client would take.

**Fix.** Such a client gets the deletion's 404, with its version.

**Test.** `TestAClientThatWantsNothingAsOldAsTheFallbackIsToldOfTheDeletion` in `internal/frontend/web`, which fails without the fix.

**Cost.** None.

**Attack.** An independent tester tried a deleted page behind a rewrite rule on real boxes, with four kinds of client, and then a new fallback and a new rule. None was refused.
A client with `Tidewater-Min-Version` does get 503 at a route if the bucket's fallback is changed to an older file, which that header allows.
