# js-redirect-goes-to-null: the JavaScript client gave a site's home page as the bytes of a redirected file

**Found by** an independent tester of the fix for [js-redirect-hides-the-stale-mark](js-redirect-hides-the-stale-mark.md), which caused it.

**Showed.** A site's `_headers` had its own `Access-Control-Expose-Headers`. From another origin, the client followed a redirect to `/fares/null`, and gave the fallback with no error.

**Cause.** It now follows redirects itself, and that list hid `Location` from it.

**Fix.** The box adds the headers that the client needs to such a list, as it does to a bucket's rules. And the client fails if it can't see where a redirect leads.

**Test.** `TestASitesListOfExposedHeadersHidesNoneThatTheClientNeeds` in `internal/frontend/web`, and one in `client/js`. Each fails without its half. The case passes in Chromium.

**Cost.** A site can't hide those six headers from other origins' scripts.

**Attack.** Each test fails with the fix undone. In Chromium, from another origin, an independent check followed redirects and rewrites at a real site that had its own list of
exposed headers. It found nothing wrong with this fix.
