# site-location-is-not-escaped: a `Location` had raw bytes

**Found by** an independent check.

**Showed.** A rule's target with an accent was sent as it was written.

**Cause.** Only what a rule took from the path was escaped.

**Fix.** The redirects of sites, origins and the plain port pass `reply.URI`. A target's host name is given in Punycode.

**Test.** `TestASitesRedirectHasALocationInASCII`.

**Cost.** None.
