# dropped-name-is-deleted-though-it-is-writable: a service's state was deleted a day after a deploy

**Found by** an independent tester of services and private content, by reading.

**Showed.** A name that a release had dropped, and whose prefix was then made writable, was still deleted.

**Cause.** Only the deploy looked at what was writable.

**Fix.** From format 5, so does the end of the day's grace.

**Test.** `TestANameThatAReleaseDroppedIsKeptOnceItIsWritable` in `internal/ledger/catalog`.

**Cost.** None.
