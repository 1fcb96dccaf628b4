# k16-power-cut-and-old-disk-forget-a-deletion: a box served what it had called deleted

**Found by** an independent check of the promises.

**Showed.** After a power cut, on an old disk, behind a cut.

**Cause.** `progress` was synced every 5 s.

**Fix.** It is synced after the log, and before an entry is shown.

**Test.** `TestWhatAReplicaHasShownIsInItsProgressAfterAPowerCut`.

**Cost.** A second sync for each batch of entries, on the path of every publish.
