# slow-sync-falls-behind: a box whose syncs took 200 ms fell seconds behind a quiet ledger

**Found by** an independent check, `lab/promises` with seed 31001.

**Showed.** At 35 entries a second, the box was 6.7 s behind after 15 s, and refused names that had not changed.

**Cause.** Each confirmation brings its own entries, up to 20 times a second. The runs queued for the disk, and each had a sync of its own for the entry or two that it added.

**Fix.** Whoever has the turn writes the furthest run that is waiting.

**Test.** `TestASlowDiskKeepsUpThoughRunsArriveFasterThanItSyncs` in `internal/ledger/replica`.
