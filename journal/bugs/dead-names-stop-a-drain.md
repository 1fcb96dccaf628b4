# dead-names-stop-a-drain: a version whose record is full of dead holders can't be drained until one is revoked

**Found by** an independent check of the fix for [full-lineage-stops-a-drain](full-lineage-stops-a-drain.md).

**Showed.** In simulated time. Nine holders of one version died in turn, and none was revoked. It stayed on three boxes, but a drain of one of them did not end. If one lineage has named them all, eight are enough.

**Cause.** A record has twelve names, the dead keep theirs, and a move names its destination first.

**Open.** A drain could hand the copy to a box with no name, or resign first to make room. `move.pml` has both, as `UNNAMED_WITNESS` and `RESIGN_FIRST`, and Spin finds that each leaves readers fewer than three names with a copy.
Two more ways were only weighed. A larger limit only moves the number, and builds with different limits would name different holders. The leader could drop a name that it can't hear. But a stolen holder
can fill a record, and could then have an honest name behind a cut taken away, which SECURITY.md promises that it can't. Nothing is lost meanwhile, and `tidewater revoke` for one of the dead ends it.

**Test.** `TestADrainEndsThoughTheDeadHaveFilledARecord` in `internal/custody/repair`, which is expected to fail.

**Cost.** None.
