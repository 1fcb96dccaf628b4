# rollback-leaves-a-header: a header that a rollback took away stayed in browsers, on pages that were of no release

**Found by** an independent tester of the clients and connectors.

**Showed.** A deploy added a `Content-Security-Policy` for every path, and was rolled back. Chromium kept it for a page that had been published with `put`, through every revalidation.

**Cause.** A 304 can't take a header away. A release's own files get new versions when the rules change, but other objects keep theirs.

**Fix.** At a host name, [an `ETag`](header-stays-on-dropped-and-signed.md) ends in a hash of `_headers`, if there is one. `If-None-Match` holds only if that is the same. `If-Match` and `If-Range` ignore it.

**Test.** `TestACopyThatCameWithOtherHeadersIsSentAgain` in `internal/frontend/web`, which fails without the fix. The case passes in Chromium.
`TestASitesHeadersReplaceThePublishersOnEveryWayToAFile` revalidated with the tag of the `PUT`, which now gets 200 there. It uses the tag that the host name gave.

**Cost.** Those tags are ten characters longer, and such objects are sent again once after each change to `_headers`. A box of an earlier build gives no 304 for such a tag.

**Attack.** An independent tester revalidated with the new tags, plain and compressed, at cut-off boxes of this build and the one before, and never went backwards. But
Chromium still kept the header on a file that a release had dropped, and on an object that was read under `/-/signed/`, whose tags have no such hash.
