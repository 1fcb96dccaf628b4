# origin-304s-cdn-must-revalidate-is-forgotten: a `must-revalidate` for CDNs that first comes in a 304 is not kept

**Found by** an independent check of the fixes.

**Showed.** A stale copy was served in an outage after three such 304s.

**Cause.** `changesHeaders` doesn't compare the directives for CDNs.

**Open.** No fix has been tried.

**Test.** None yet.

**Cost.** None.
