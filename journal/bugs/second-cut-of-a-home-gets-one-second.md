# second-cut-of-a-home-gets-one-second: a holder behind NAT whose home is cut off twice is given up too soon

**Found by** [an independent check of changed tests](../audits/changed-tests-restored.md).

**Showed.** In simulation, the holder ignored a question in a cut. Only its home was heard in the second for which that healed. In the next cut it had 1 s, and not the 2.5 s that finding another home may take. So a read may get an older version, marked stale.

**Cause.** The longer wait was only for a box that had ignored no question since it was last heard.

**Fix.** The longer wait is given again if a NAT relay has been heard since the holder last ignored a question, and ignores one now. Each loss then costs one such wait, and a dead holder whose NAT relays answer costs none.
0.2.0 noted each home's silences, and its longer waits used up a read that met two lost homes in turn.

**Test.** `TestASecondCutOfANATRelayIsWaitedForAgainThoughOnlyTheNATRelayWasHeardBetween` and `TestADeadHolderWhoseNATRelaysAnswerIsWaitedForOnlyAtTheOnset` in `internal/read/locate`.

**Cost.** Up to two empty questions, each time that a silent holder behind NAT is asked again.
