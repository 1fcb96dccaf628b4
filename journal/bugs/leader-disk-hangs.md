# leader-disk-hangs: one hung disk at the leader stopped the ledger

**Found by** the independent reviews of `903b918`.

**Showed.** With the leader's fsyncs held, no publish was taken for 100 s, nobody else was elected, and every box went stale.

**Cause.** Raft's writes are asynchronous, so heartbeats went on, while nothing could be applied. Nothing watched the writer. A
follower in that state kept its seat too.

**Fix.** Once one write has taken 3 s, the seat holds Raft still until the disk answers. To the others that is a pause: they elect
another, and fill the seat. The box says that its vote is withheld, and follows the ledger as any other box does. It has forgotten
nothing, so it then carries on without the rules for a restart.

**Test.** `TestALeaderWhoseDiskHangsIsReplacedAndComesBackWithTheDisk` in `internal/ledger/voting`, which fails without the fix.
The case prints "publishing went on".

**Cost.** A leader whose disk is only slow, by over 3 s, loses its office.

**Attack.** An independent check gave three voters fsyncs of 1 to 10 s, in five patterns, in simulated time. Up to 3.5 s cost no
election and no write. Beyond that, a slow majority stopped the ledger: see [slow-disks-stop-the-ledger](slow-disks-stop-the-ledger.md), which narrows the rule.
