# leader-disk-hangs: one hung disk at the leader stopped the ledger

**Showed.** With the leader's fsyncs held, no publish was taken for 100 s, nobody else was elected, and every box went stale.

**Cause.** Raft's writes are asynchronous, so heartbeats went on, while nothing could be applied. Nothing watched the writer. A
follower in that state kept its seat too.

**Fix.** Once one write has taken 3 s, the seat holds Raft still until the disk answers. To the others that is a pause: they elect
another, and fill the seat. The box says that its vote is withheld, and follows the ledger as any other box does. It has forgotten
nothing, so it then carries on without the rules for a restart.

**Test.** `TestALeaderWhoseDiskHangsIsReplacedAndComesBackWithTheDisk` in `internal/ledger/voting`, which fails without the fix.
The case prints "publishing went on".

**Cost.** A leader whose disk is only slow, by over 3 s, loses its office.
