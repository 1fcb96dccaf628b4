# hung-credentials-sync-freezes-the-ledger: a box whose credentials' disk hung in a sync stopped following the ledger

**Found by** an independent tester of the core. [A fix](power-cut-passes-for-a-restore.md) had caused it.

**Showed.** The syncs of one real box's `progress` were made to hang. From 30 s on it gave 503 for every name that had changed, while `/readyz` said 200, in 2 runs of 2.

**Cause.** A write that came 30 s after the last durable one was synced in line, under the replica's lock.

**Fix.** That sync is gone, with the date that it kept. The one that is left, every 5 s, holds no lock.
