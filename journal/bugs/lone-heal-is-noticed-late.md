# lone-heal-is-noticed-late: among many silent sites, a heal that nothing waits for may take over 10 s to be noticed

**Found by** an independent check of [the fourth promise's limits](../audits/changed-tests.md#the-fourth-promises-limits).

**Showed.** In a test of the probes' order, 20 of 100 silent sites had their turn in 10 s. (A test of whole meshes, with one real site among 100 absent ones, found it in about a second, so it did not show this.) In that check, copies that had been repaired behind a cut
were also not known all over its small side after 10 s. A read misses such a copy only if the named holders there fail in those seconds too.

**Cause.** A box probes one silent site at each tick, so a lap grows with their number.

**Open.** A site that a read asks, or that something [waits for](partial-heal-is-slow.md), is found in seconds. For the rest, no fix is possible with probes that don't grow with the network.

Let N sites all be cut off from each other, by links that drop packets and say nothing. Then let one pair be joined. Until one of the two sends to the other, every box sees just what it would have seen
with no heal, and so sends the same. So the heal is found in 10 s only if that pair would have been probed in those 10 s anyway. That holds for each of the N(N−1)/2 pairs, so
the average site sends at least (N−1)/20 probes a second, for as long as the cut lasts: 25 among 500 sites. Choosing at random only turns that into a chance. That is the storm which the lap prevents.

A lap of 8 s was tried. One site among 100 silent ones was then found, for 14 probes a second from each box, where there are 2. Among 500 sites that would be 64, and a box's work may not grow with the network.

The same holds for [news](news-is-slow-on-a-leaderless-side.md) that must cross a side with no leader. Let a cut leave only one pair joined, of those that don't usually talk. Neither can tell that from being alone until one sends to the other, so to be sure of 10 s every pair must be tried in that time.

The argument is about sites that are alone, so the limit can't go. It doesn't show that the side of 73 boxes which was measured had to be so slow. Sites that still reach each other could divide the lap among them, and that has not been tried.
They would have to agree on who is on their side, with no leader, and a stolen box could take a share of the lap and probe nothing. Each would still need its own lap, so it adds probes to every cut and removes no limit.

**Test.** `TestKnownIssueEverySilentSiteIsProbedWithinTenSeconds` in `internal/transport/liveness`, which is expected to fail.

**Cost.** None.
