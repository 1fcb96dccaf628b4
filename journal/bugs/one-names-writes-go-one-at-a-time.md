# one-names-writes-go-one-at-a-time: a box commits 9 to 39 writes of one name a second

**Found by** an independent check of the promises.

**Showed.** With more than 256 in line, the next gets 503, and has no effect.

**Cause.** Each write carries a fence, so of those that are proposed together only the first can pass.

**Open.** Proposing them in groups was built, and taken out, since it broke their order. A fence that means "and my predecessor's version" would be needed, with a rule for a predecessor that is refused, called off or sent again after an election.
That is possible, and has not been tried. It would raise the rate, and some rate would still fill the line.
A chain would have to be one message, since proposals may pass each other on their way to the leader. The leader's claims, which give far boxes their turns, are for one request each.

**Test.** `TestTwoWritesOfOneNameShareATripToTheLeader` in `internal/api/writes`, which is expected to fail.

**Cost.** None.
