# upgrade-tries-a-trusted-box-first: the first wave was a voter

**Found by** an independent tester of the operator's tools.

**Showed.** With one ordinary box off, its site-mates waited, and a trusted box tried the program.

**Cause.** A trusted box was taken whenever no ordinary one was free.

**Fix.** Only when none is due or awaited.

**Test.** `TestNoTrustedBoxGoesWhileAnOrdinaryOneWaitsForItsSite` in `internal/upgrade`.

**Cost.** An upgrade that an ordinary box holds up leaves the trusted boxes as they were.
