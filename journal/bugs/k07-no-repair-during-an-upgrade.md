# k07-no-repair-during-an-upgrade: nobody stood in for a dead holder

**Found by** an independent check of the promises.

**Showed.** Its versions had two copies until the upgrade ended.

**Cause.** No holders could change below format 4.

**Fix.** This build no longer runs beside 0.1.0, and refuses to try before it changes a disk. With every box restarted, the new format begins at the first leader, and waits for no box that is away. An upgrade from format 4 keeps its copysets, so repair and `status` go on.

**Test.** `TestTheDisksOfEachEarlierFormatOpenWhole` in `lab/e2e/upgrade` sees the refusal. The case passes when it upgrades from `d7303520`.

**Cost.** An upgrade from 0.1.0 stops the whole network for a moment.
