# box-with-room-goes-back-once-its-lead-is-gone: a box with an empty disk served an older version than it had before

**Found by** an independent tester of the path of a miss.

**Showed.** A box read the second versions of 120 names through its site-mate. The mate died, and the box restarted in a cut. About 22 names went back to their first versions, marked stale, and 40 got 503.

**Cause.** A box kept a site-mate's bytes only if it expected another read, so it could have the older version on its disk and not the newer. 0.4.0 does that too.
Its lead writes the site's copy up to a second late, so a power cut of the whole site could do the same.
A second read used to mend it, by crossing the uplink. [Memory](../small-objects.md) answered that read, and went by who had led at the first. I had seen that, and wrongly taken it for too rare to matter.

**Fix.** Whatever a box reads of a rewritten name is kept if there is free room, and so is synced before the answer ends. A read from memory makes the site's copy if the lead is gone.

**Test.** `TestABoxThatHasServedANewVersionFromASiteMateHasItOnItsOwnDisk` and `TestASmallObjectInMemoryBecomesTheSitesCopyOnceItsLeadIsGone` in `internal/read/delivery`.

**Cost.** Each box's first read of a later version now waits for a sync, until its disk is full. [That is about 4% of a calm box's CPU](../small-objects.md#the-wait-for-a-sync).
