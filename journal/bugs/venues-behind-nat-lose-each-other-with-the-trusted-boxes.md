# venues-behind-nat-lose-each-other-with-the-trusted-boxes: venues behind NAT can't reach each other once every box that can be dialled is dead

**Found by** an independent tester.

**Showed.** They answered 503 for what other running venues held, though no link was cut.

**Cause.** Two hidden boxes connect only by a splice at a box that can be dialled.

**Open.** No fix has been tried.

**Test.** `TestKnownIssueBoxesBehindNATStillReachEachOtherOnceAllThatCanBeDialledAreDead` in `internal/transport/mesh` is expected to fail.
