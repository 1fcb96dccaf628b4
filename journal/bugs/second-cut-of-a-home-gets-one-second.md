# second-cut-of-a-home-gets-one-second: a holder behind NAT whose home is cut off twice is given up too soon

**Found by** [an independent check of changed tests](../audits/changed-tests-restored.md).

**Showed.** In simulation, the holder ignored a question in a cut. Only its home was heard in the second for which that healed. In the next cut it had 1 s, and not the 2.5 s that finding another home may take. So a read may get an older version, marked stale.

**Cause.** The longer wait is only for a box that has ignored no question since it was last heard.

**Open.** 0.2.0 noted each home's silences, and its longer waits used up a read that met two lost homes in turn. That rule went, and bringing back a part of it was not tried. No new version is owed, since the holder has not been in reach for 10 s.

**Test.** `TestASecondCutOfANATRelayIsWaitedForAgainThoughOnlyTheNATRelayWasHeardBetween` in `internal/read/locate` is expected to fail.
