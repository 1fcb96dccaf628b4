# scan-pushes-out-fetched-objects: any reader can have a bucket's fetched objects released, by reading more than its quota

**Found by** an independent reading of the documents.

**Showed.** Ten objects that were fetched once pushed out the one before them. It is fetched again at its next read, or refused if the origin is down. What a publisher wrote stays.

**Cause.** The oldest fetch makes way. The ledger knows nothing of reads.

**Open.** Boxes would have to report reads to the ledger, and a reader who repeats the scan would still win. That was not tried. A quota that holds the whole origin ends it.

**Test.** `TestAScanOfAnOriginPushesOutNothingThatOthersRead` in `internal/ledger/catalog` is expected to fail.
