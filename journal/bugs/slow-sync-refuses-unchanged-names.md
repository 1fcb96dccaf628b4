# slow-sync-refuses-unchanged-names: a slow sync had every read refused

**Found by** an independent review of the design.

**Showed.** 20 of 40 reads got 503 during a sync of 4 s.

**Cause.** After 2 s the box counted as unable to record.

**Fix.** It is late like any other box: its lease is not renewed, and it then asks about each name. It refuses all only after 20 s.

**Test.** `TestASlowSyncMakesAReplicaLateAndNotUnfit`.

**Cost.** None. `/readyz` still gives 503 after 2 s.
