# power-cut-on-a-slow-disk-takes-back-a-served-version: a box whose disk is slow to sync can go back a version

**Found by** a review of the fix for [power cuts](power-cut-takes-back-a-served-version.md).

**Showed.** In simulation, a reader was let go before the box's copy was synced, and a power cut then lost it. In a cut the box would serve the version before, marked stale. A client that remembers gets 503 instead.

**Cause.** An answer waits only 500 ms for that sync.

**A limit.** Let a box sync a new version's record, and its disk then hang. A reader comes, or doesn't. The box loses power, and starts again in a cut. Its disk is the same in both cases, with the older bytes and no note, since a note needs a sync too.
To be sure of not going back, it must either have refused that reader, or now refuse the older version to everybody. The fourth promise forbids both. A longer wait only moves the line, and makes each first reader at a slow box wait.
A box that had no room for the new copy is in the same place. So GUARANTEES.md, which had said "a power cut takes back nothing that a box has served", now states the limit.

**Test.** `TestANewCopyThatHasBeenServedOutlastsAPowerCutIfItsSyncsTakeUnderHalfASecond` and `TestAHungDiskHoldsUpOnlyTheFirstReadersOfANewCopy` in `internal/read/cache`.
