# origin-crowd-evicts-what-it-just-fetched: in a crowd, an origin's object made way before its reader had it

**Found by** an independent tester of the fix for [origins-add-up-at-once](origins-add-up-at-once.md), which caused it.

**Showed.** With no fault, 1 to 5 of 432 reads in twelve buckets got 503.

**Cause.** Other buckets' fetches were taken off the shared room even when it was full, and they could only replace others. A bucket's limit fell at once to one object.

**Fix.** Fetches on their way count only against room that is still free.

**Test.** `TestFetchesThatOnlyReplaceOthersTakeNothingFromAnotherBucket` in `internal/ledger`, which fails without the fix.

**Cost.** None.
