# small-objects-are-fetched-unread: a site fetches ahead nearly every small object, though nobody there reads it

**Found by** [an independent check](../audits/changed-tests.md) of a test that had been eased.

**Showed.** Of 95 objects of 2 KB that only another site's riders read, a site fetched 95, where the test once allowed 25. No promise is broken.

**Cause.** Fetching ahead has a budget of wasted bytes, and not of objects. Those 190 KB are within it, beside 13 MB of other reads.

**Open.** Reckoning each object 64 KiB dearer, in the choice of what to fetch, was tried. Too many were still fetched.

**Test.** `TestKnownIssueASiteFetchesFewSmallObjectsThatNobodyReads` in `internal/read/delivery` is expected to fail.
