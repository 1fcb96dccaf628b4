# one-mistyped-disk-empties-every-trash: a box that stated too large a disk emptied every trash

**Found by** an independent tester of the rebuilt trash. No release had it.

**Showed.** Seconds after a box joined with `--disk-mb 50000`, no trusted box had any trash.

**Cause.** The room for demand copies goes by the mean of all disks. Only the limit had the hour's grace.

**Fix.** The grace is for the limit less that room, as one figure.

**Test.** `TestTheTrashOutlastsAnotherBoxsMistypedDiskAndARestartMeanwhile`.

**Cost.** None. A figure that stays for an hour is still believed.
