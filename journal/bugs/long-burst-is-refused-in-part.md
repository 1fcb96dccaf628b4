# long-burst-is-refused-in-part: a burst that needs over 30 s of a thin uplink is refused in part

**Found by** an independent check of [thin-burst-outlasts-its-reads](thin-burst-outlasts-its-reads.md).

**Showed.** The reads whose first bytes have not come in 30 s get 503, with no fault.

**Cause.** No read waits much longer than that for its first bytes.

**Open.** The link can't carry those bytes sooner, so each such read must wait or be refused. Waits are bounded, and for any bound there is a larger burst.
The attempt found [a wrong answer](long-burst-gives-old-versions.md) among the refusals, which is mended.

**Test.** `TestKnownIssueABurstThatNeedsOverThirtySecondsOfTheUplinkIsAllServed` in `internal/read/delivery` is expected to fail.

**Cost.** None.
