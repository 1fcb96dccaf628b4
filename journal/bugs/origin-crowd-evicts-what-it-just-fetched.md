# origin-crowd-evicts-what-it-just-fetched: in a crowd, an origin's object made way before its reader had it

**Found by** an independent tester of the fix for [origins-add-up-at-once](origins-add-up-at-once.md), which caused it.

**Showed.** With no fault, 1 to 5 of 432 reads in twelve buckets got 503.

**Cause.** Other buckets' fetches were taken off the shared room even when it was full, and they could only replace others. A bucket's limit fell at once to one object.

**Fix.** Fetches on their way count only against room that is still free.

**Open.** With objects of an eighth or a quarter of a quota, an independent tester still had 1 to 6 of 432 reads refused so, and a few broken off. That was not traced, and no fix has been tried.
By reading, a bucket then has more fetches at once than its share holds, and nothing keeps an object until its first reader has it.

**Test.** `TestFetchesThatOnlyReplaceOthersTakeNothingFromAnotherBucket` in `internal/ledger`, which fails without the fix.
`TestKnownIssueMoreFetchesAtOnceThanABucketsShareAreAllKeptForTheirReaders` is expected to fail.

**Cost.** None.

**Attack.** An independent tester had all 432 reads served in three runs on real boxes, with objects of a thirteenth of a quota or less, and the test fails without the fix.
**With objects of an eighth or a quarter the bug still shows:** 1 to 6 reads got 503 in six runs of six, a few were broken off, and a quarter or more got 507.
Without the fix, two such runs had no 503, but more 507s.
