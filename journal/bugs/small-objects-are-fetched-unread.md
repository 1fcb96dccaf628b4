# small-objects-are-fetched-unread: a site fetches ahead nearly every small object, though nobody there reads it

**Found by** [an independent check](../audits/changed-tests.md) of a test that had been eased.

**Showed.** Of 95 objects of 2 KB that only another site's riders read, a site fetched 95, where the test once allowed 25. No promise is broken.

**Cause.** Fetching ahead has a budget of wasted bytes, and not of objects. Those 190 KB are within it, beside 13 MB of other reads.

**Fix.** Reckoning each object 64 KiB dearer was tried, and too many were still fetched. Now [a full disk takes no guess](../one-budget.md) with less than one chance in five.
In 120 runs, 96 fetched none of the 95, and the worst 27. A disk with room still fetches them, on purpose.

**Test.** `TestAFullDiskFetchesFewSmallObjectsThatNobodyReads` in `internal/read/delivery`.
