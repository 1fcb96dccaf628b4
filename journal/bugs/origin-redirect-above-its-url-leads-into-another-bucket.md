# origin-redirect-above-its-url-leads-into-another-bucket: a redirect led into another bucket

**Found by** an independent tester of the fixes.

**Showed.** `/menus/today` was another publisher's object.

**Cause.** A bare path was passed on.

**Fix.** It is 502, except at the bucket's own host name.

**Test.** `TestAnOriginsRedirectAboveItsURLLeadsIntoNoOtherBucket` in `internal/frontend/web`.

**Cost.** None.
