# power-cut-on-a-slow-disk-takes-back-a-served-version: a box whose disk is slow to sync can go back a version

**Found by** a review of the fix for [power cuts](power-cut-takes-back-a-served-version.md).

**Showed.** In simulation, a reader was let go before the box's copy was synced, and a power cut then lost it. In a cut the box would serve the version before, marked stale. A client that remembers gets 503 instead.

**Cause.** An answer waits only 500 ms for that sync.

**Open.** A box whose disk won't sync must either serve what it can't keep, or withhold a version that it owes within 10 s. So a longer wait narrows this, and none ends it.

**Test.** `TestANewCopyThatHasBeenServedOutlastsAPowerCutOnASlowDisk` in `internal/read/cache` is expected to fail.
