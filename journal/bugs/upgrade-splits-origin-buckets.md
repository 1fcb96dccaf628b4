# upgrade-splits-origin-buckets: boxes of two builds evicted different objects of an origin

**Found by** an independent check of an upgrade.

**Showed.** Of three real boxes one ran 903b918, and the leader and the fetcher were upgraded. After 16 fetches into a bucket with a quota of 400 kB, that
box listed 16 names and the others 9.

**Cause.** Since c26a92f a fetched version counted with its compressed variants. That changed what an entry does, by a field which the earlier build doesn't read.
Boxes that differ on what a name has can also differ on a conditional publish to it.

**Fix.** Nothing sets that field any more, and no rule has changed. A fetch's variants are staged as pulled records, which every build counts.
A variant goes only with its version, so an entry that makes way may stop short. The box that wrote it then adds entries that do nothing but make way,
and answers once the bucket is within its quota. A fetch that wouldn't fit with its variants is given none.
Nor is one of a name that a publisher has a record of, since the entry that stages a variant might then leave a deletion with the same version.

To look for others, 1,500 random histories were applied by both builds, and their records, usage, rosters and settings compared. 903b918 stopped at 13.
One differed: it repeated a request that was to last for over a day, whose result this build forgets. No honest box makes one, and only an old leader takes it.
Disks were left out, since [the guide](../../docs/guides/upgrading.md) says that the builds differ on those.

**Test.** `TestAFetchIsCountedOnlyByFieldsThatEveryBuildReads` in `internal/api/compress` fails without the fix.
`TestABucketIsWithinItsQuotaAfterEachFetchThoughVariantsGoOnlyWithTheirVersions` in `internal/ledger` fails without the further entries.
Three real boxes, one on 903b918, had 24, 24 and 48 records after 32 fetches. With the fix each had 24.

**Cost.** A write to a full bucket with an origin may take a few more commits. Until then the bucket is over its quota by variants, and never by versions.
Each variant counts as 4 KiB at least, and toward the 250,000 records. A box that still runs c26a92f, or another build from before this fix,
sets the field when it fetches, so don't run those beside 903b918.

**Attack.** An independent tester made 1,250 reads of 80 pages through a quota of 600 kB, 16 at a time, while seven real boxes were upgraded from 903b918. At
each of six stages every box had as many records, the trusted boxes' listings were the same, and the bucket was within its quota. No page had wrong bytes.
