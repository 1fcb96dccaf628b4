# origin-redirect-drops-the-link: an origin's redirect within a private bucket lost the reader's signature

**Found by** an independent tester of the clients and connectors.

**Showed.** An origin sent `final/latest.mp4` to `final/v2.mp4`. A link that covered both got 401 at the second, in the query, under `/-/signed/` and at a host name.

**Cause.** The `Location` was made from the origin's alone.

**Fix.** A redirect that stays in the bucket has the link, in the form in which the reader sent it. One that leaves it never has, nor one with escaped dots that a browser would follow out of it.

**Test.** `TestAnOriginsRedirectKeepsTheLinkInsideTheBucket` in `internal/frontend/web`, which fails without the fix. The case passes.

**Cost.** None.

**Attack.** An independent tester tried seven kinds of `Location` in each of the three forms, and the link never went to another host. One that begins
`/%2e%2e/` passes for inside the bucket and keeps the link, though a browser would take it to another bucket of the same box.
