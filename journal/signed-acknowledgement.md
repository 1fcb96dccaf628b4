# A write is acknowledged once a signed head is synced on three boxes

**Problem.** An entry counted as saved when three seats had it in Raft's log. Nothing in such a log shows that an entry was committed, so a recovery could use only its own box's.
One by the guide turned 33 acknowledged publishes into 404s, though living voters had them. And orders waited for no other box at all: a lone voter in a cut acknowledged `bucket --private`, and lost it with its disk.

**Decision.** Every write but an enrolment or an announcement waits until three replicas in two sites have synced a signed head that covers it.
