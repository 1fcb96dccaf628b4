# hung-credentials-sync-freezes-the-ledger: a box whose credentials' disk hung in a sync stopped following the ledger

**Found by** an independent tester of the core. [A fix](power-cut-passes-for-a-restore.md) had caused it.

**Showed.** The syncs of one real box's `progress` were made to hang. From 30 s on it gave 503 for every name that had changed, while `/readyz` said 200, in 2 runs of 2.

**Cause.** A write that came 30 s after the last durable one was synced in line, under the replica's lock.

**Fix.** That sync runs apart, like [the log's](power-cut-in-a-cut-forgets-five-seconds.md), and is waited for 250 ms at most.

**Test.** `TestASyncOfTheRecordThatHangsHoldsUpNoEntry` in `internal/ledger/replica`, which fails with the sync in line.

**Cost.** A power cut that ends such a hang may pass for a restore, which only keeps files.

**Attack.** An independent check saw the test fail with the sync in line, and ran the tester's case again. All six rounds were visible within 10 s, where three were just before the fix.
With every sync of an ordinary box hung for 45 s, it served each of 611 new names at once.
