# dead-names-stop-a-drain: a version whose record is full of dead holders can't be drained until one is revoked

**Found by** an independent check of the fix for [full-lineage-stops-a-drain](full-lineage-stops-a-drain.md).

**Showed.** In simulated time. Nine holders of one version died in turn, and none was revoked. It stayed on three boxes, but a drain of one of them did not end. If one lineage has named them all, eight are enough.

**Cause.** A record has twelve names, the dead keep theirs, and a move names its destination first.

**Fix.** A copyset has three holders, and the dead are only former ones. The oldest of those is dropped when there are over nine. See [copysets](../copysets.md).

**Test.** `TestADrainEndsThoughTheDeadHaveFilledARecord` in `internal/custody/repair`.
