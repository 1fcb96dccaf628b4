# site-client-learns-boxes-early-in-a-cut: in a cut's first seconds, a box still told clients that a new host name was no site's

**Found by** an independent tester of the fix for [site-client-learns-boxes-in-a-cut](site-client-learns-boxes-in-a-cut.md), which had missed it.

**Showed.** Ten clients that started in the first 7 s of the cut all read another bucket's bytes, over 10 s after the heal.

**Cause.** The box went by its lease, which allows it to be some seconds behind. A client goes by the list for a minute.

**Fix.** The box asks the ledger, as it does before a 404, and marks the list stale if it has no answer in a second.
That made `TestAClientThatFollowsTheSteeringGuideFailsOverByHTTPS` fail, whose clients start during an election. So `Discover` takes such a list as it does a site's: it learns nothing, and reports no error.

**Test.** `TestAListOfBoxesIsStaleWhereTheBoxMayNotKnowThatItsHostNameIsASites` in `internal/frontend/web` now has a box that is cut off and still seems fresh, and fails without the fix. The case passes.

**Cost.** At a name that boxes share, `/-/boxes` takes a round trip to the voters, which callers share, or a second in a cut.

**Attack.** An independent check saw the test fail without the fix, and the case pass. On real boxes, none of 400 lists at a shared name was marked with no fault, and all 16 in a cut's first seconds were, within 1.7 s.
Lists are marked too while the voters have no majority, so a client that starts then learns no boxes. The changed test asks more than the old one, of a box that still seems fresh.
A box that takes the name for a site's no longer marks its list in a cut. By reading, neither client looks for the mark there. Nothing was found.
Another check, of the exception for the boxes' domain, gave that very domain to a bucket during a cut. On real boxes, all 10 clients there then read another bucket's bytes after the heal, in 2 runs of 2,
and none at a name beside the boxes' own (`site-at-the-boxes-domain-learns-boxes`).
