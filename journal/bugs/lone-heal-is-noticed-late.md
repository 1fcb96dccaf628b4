# lone-heal-is-noticed-late: among many silent sites, a heal that nothing waits for may take over 10 s to be noticed

**Found by** an independent check of [the fourth promise's limits](../audits/changed-tests.md#the-fourth-promises-limits).

**Showed.** In a test of the probes' order, 20 of 100 silent sites had their turn in 10 s. (A test of whole meshes, with one real site among 100 absent ones, found it in about a second, so it did not show this.) In that check, copies that had been repaired behind a cut
were also not known all over its small side after 10 s. A read misses such a copy only if the named holders there fail in those seconds too.

**Cause.** A box probes one silent site at each tick, so a lap grows with their number.

**Open.** A site that a read asks, or that something [waits for](partial-heal-is-slow.md), is found in seconds. To find any site in 10 s, the probes in a cut would have to grow with the network, which is the storm that the lap prevents.
Dividing the lap among the sites that still reach each other would bound both, unless a site is alone. That has not been tried.

**Test.** `TestKnownIssueEverySilentSiteIsProbedWithinTenSeconds` in `internal/transport/liveness`, which is expected to fail. No test shows the slow news of copies.

**Cost.** None.
