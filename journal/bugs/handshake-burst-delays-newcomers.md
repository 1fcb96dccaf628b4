# handshake-burst-delays-newcomers: a rider who connects within a burst of TLS handshakes waits for the burst

**Found by** the strangers' attack `TLS reads that wait`.

**Showed.** On four cores shared with the strangers, it failed 3 runs of 7: 2 or 3 riders of each kind, of about 220, had no answer in 2 s. `TLS unread answers` passed 7 of 7, with up to 2. With 12,000 handshakes at a box of one thread, two thirds of the newcomers timed out. No connected rider failed in any run.

**Cause.** A handshake costs about 0.7 ms, and nothing tells a rider's from a stranger's until it is done. If more come at once than a box can do in 2 s, any order leaves the rest waiting longer.

**Fix.** In part. A handshake that has been in line for 10 s is refused with an alert, so the wait has a bound. Riders who come after a burst now [pass it](../last-hop.md#the-attack-that-failed-now-and-then).

**Open.** [Several changes](../front-door.md#a-burst-of-handshakes) were tried earlier. Refusing at 2 s would fail as many riders, and turn a venue's reconnecting crowd away where it now only waits.

**Test.** `TestNoPortKeepsAReadOrAHandshakeInLineForLongerThanItWaitsForHeaders` in `internal/httpd/server`. `TestKnownIssueRidersWithinABurstOfHandshakesAreServedInTime` in `lab/faults` is expected to fail.
