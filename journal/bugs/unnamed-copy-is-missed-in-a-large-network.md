# unnamed-copy-is-missed-in-a-large-network: with every named holder gone, a reader finds only the stand-ins that it can work out

**Found by** design, when [the flooded board went](../beats.md#no-flooded-board).

**Showed.** Among 400 simulated boxes, a version's named holders were dead, and its one copy was on a box that the rule would not choose. The search said that no copy was in reach.
Such a read gets an older version, marked stale, or 503. It never gets 404, which the catalogue alone decides.

**Cause.** Only holders are told of unnamed copies. A copy that was rescued from a demand copy, or made by a later choice after others had refused, is on a box that nobody else can name.

**Fix.** Telling every box is what overloaded a network of 4,000. But every choice of stand-in comes from the copyset's sample of 64 boxes, and a rescued copy recruits stand-ins too.
So with no leader, a search that is in vain asks up to eight more of that sample, after it has ended, and the next search asks those that had a copy.
In simulation a twentieth choice was found in 4.6 s among 400 boxes, and in 11.7 s among 4,000. The earlier searches still miss it, which promise 4 allows.
Many orphaned copysets share one allowance, so each takes longer. A rescued copy may find no stand-in with room. So it also asks the first three boxes of the sample that it can reach to point to it, and a search asks those three itself, so the first finds it, on any box.
At first only the sweep asked them, and the second search found it. They rest for 10 s after a search in vain, and share the sweep's allowance, so the twentieth choice among 4,000 now takes 14.8 s.

Registering every copy at boxes chosen by a hash was not built: it would cost every stand-in dials, in every cut, for a read that is rare.

**Test.** `TestARescuedCopyThatFindsNoStandInHasTheFirstPossibleOnesPointToIt` in `internal/custody/repair`, and `TestInALargeNetworkAReaderFindsAnUnnamedCopyOnAnyBox`, `TestWithNoLeaderAReaderFindsAnyChoiceOfStandInAtAnySize` and `TestSearchesInVainSweepAtABoundedRate` in `internal/read/locate`.

**Cost.** Two questions a second, and three in 10 s for each copyset, from a box that has no leader and whose reads are failing.
