# unnamed-copy-is-missed-in-a-large-network: with every named holder gone, a reader finds only the stand-ins that it can work out

**Found by** design, when [the flooded board went](../beats.md#no-flooded-board).

**Showed.** Among 400 simulated boxes, a version's named holders were dead, and its one copy was on a box that the rule would not choose. The search said that no copy was in reach.
Such a read gets an older version, marked stale, or 503. It never gets 404, which the catalogue alone decides.

**Cause.** Only holders are told of unnamed copies. A copy that was rescued from a demand copy, or made by a later choice after others had refused, is on a box that nobody else can name.

**Open.** Telling every box is what overloaded a network of 4,000. The copy is named once there is a leader, and a trusted holder, the reader's site and gossip may find one sooner.

**Test.** `TestKnownIssueInALargeNetworkAReaderFindsAnUnnamedCopyOnAnyBox` in `internal/read/locate` is expected to fail.

**Cost.** None.
