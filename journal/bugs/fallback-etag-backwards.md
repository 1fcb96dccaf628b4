# fallback-etag-backwards: a client that always sent its last ETag got a deleted page's first version

**Found by** the independent reviews of `903b918`.

**Showed.** A client saw a page's second version, and then, once the page was deleted, the fallback. A cut-off box then gave it the page's
first version.

**Cause.** The deletion was noted only in the cookie. The answer had the fallback's own tag, which was older than anything that the client
had seen at that address.

**Fix.** A fallback's tag has the higher of its own version and the deletion's. At a host name the number in a tag is only a position, so a
box that has not heard of the deletion answers 503.

**Test.** `TestAFallbacksTagNeverLeadsBackToTheDeletedPage` in `internal/frontend/web`, which fails without the fix. The case prints "it
never went backwards".

**Cost.** A route's tag changes when the ledger forgets a deletion in its bucket, which turns one 304 into a 200.

**Attack.** An independent tester ran the case again, and had a recovery give a deletion up: the fallback's tag then got 503, as it should. But a
client that sends `Tidewater-Min-Version` gets 503 for a deleted page with no fault, since the fallback is held to the page's version.
