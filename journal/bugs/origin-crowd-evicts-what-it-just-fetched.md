# origin-crowd-evicts-what-it-just-fetched: in a crowd, an origin's object made way before its reader had it

**Found by** an independent tester of the fix for [origins-add-up-at-once](origins-add-up-at-once.md), which caused it.

**Showed.** With no fault, 1 to 5 of 432 reads in twelve buckets got 503.

**Cause.** Other buckets' fetches were taken off the shared room even when it was full, and they could only replace others. A bucket's limit fell at once to one object.

**Fix.** Fetches on their way count only against room that is still free.

That was not enough for objects of an eighth or a quarter of a quota. A bucket then has more fetches at once than its share holds, and nothing kept an object until
its first reader had it. So now no more commits for a bucket in half a second than it may keep (`read/origin/shelter.go`). The oldest makes way first, so each stays that long.
On real boxes, four runs with such objects had no 503. Of two runs without it, one had 4.

**Open.** An independent tester still had 1 to 3 of 432 reads refused, in four runs of five on a busy machine, with objects of an eighth of a quota. That was not traced. Each box that fetches keeps its own pace,
and goes by a limit that falls as other buckets fill. The ledger itself keeps nothing for a reader, which `TestKnownIssueMoreFetchesAtOnceThanABucketsShareAreAllKeptForTheirReaders` in `internal/ledger` shows. It is expected to fail.

A later try to trace it did not show it. Three real boxes took 21 such crowds, 9,072 reads in all, with from four cores to a quarter of one. No read was refused because its object had made way.
Two got 503, when boxes with a quarter of a core lost their leader or each other. 18 objects were fetched a second time, and one a third, which is the last that a read is allowed. So the margin is thin.

No small fix is left. Half a second is a guess at how soon a reader's box begins, and any longer one slows every full bucket and still loses to a slower box. To be sure, the ledger would have to keep an object until its reader
has it. That is a lease, with entries of its own, which lets any reader hold a bucket over its quota and the floor over its room: [the bug](origins-add-up-at-once.md) whose fix caused this one.

**Test.** `TestFetchesThatOnlyReplaceOthersTakeNothingFromAnotherBucket` in `internal/ledger`, and
`TestMoreFetchesAtOnceThanABucketMayKeepAreAllKeptForTheirReaders` in `internal/read/origin`. Each fails without its part of the fix.

**Cost.** A bucket that would replace all it has in half a second is slowed to that pace, and a fetch may wait 8 s for it. The case took about twice as long.
As before, a transfer that outlasts its version is broken off (2 of 1,728 were), and a read gets 507 if its object is larger than its bucket's share, or the disks are full.

**Attack.** After the first part of the fix, an independent tester had all 432 reads served in three runs on real boxes, with objects of a thirteenth of a quota or less, and the test fails without the fix.
With objects of an eighth or a quarter the bug still showed: 1 to 6 reads got 503 in six runs of six, a few were broken off, and a quarter or more got 507.
Without the fix, two such runs had no 503, but more 507s.

**Attack.** After the second part, an independent tester still had 1 to 3 of 432 reads get 503 in four runs of five, with objects of an eighth of a
quota. With a quarter and a half, one run each, none got 503, but 62% and 87% got 507. The new test fails without the fix.
