# scan-pushes-out-fetched-objects: any reader can have a bucket's fetched objects released, by reading more than its quota

**Found by** an independent reading of the documents.

**Showed.** Ten objects that were fetched once pushed out the one before them. It is fetched again at its next read, or refused if the origin is down. What a publisher wrote stays.

**Cause.** The oldest fetch makes way. The ledger knows nothing of reads.

**Open.** Boxes would have to report reads to the ledger, and a reader who repeats the scan would still win. That was not tried. A quota that holds the whole origin ends it.

Every read of such a bucket passes `origin.Reader.openBacked`, so a box could report a second read there, and the ledger move that version to a queue that goes last. That queue needs a bound of its own, or new fetches would have no room.
The shelter counts on the oldest going first, so it would have to count only the rest, and [crowds](origin-crowd-evicts-what-it-just-fetched.md) would have less room than now.

**Test.** `TestAScanOfAnOriginPushesOutNothingThatOthersRead` in `internal/ledger/catalog` is expected to fail.
