# site-client-learns-boxes-early-in-a-cut: in a cut's first seconds, a box still told clients that a new host name was no site's

**Found by** an independent tester of the fix for [site-client-learns-boxes-in-a-cut](site-client-learns-boxes-in-a-cut.md), which had missed it.

**Showed.** Ten clients that started in the first 7 s of the cut all read another bucket's bytes, over 10 s after the heal.

**Cause.** The box went by its lease, which allows it to be some seconds behind. A client goes by the list for a minute.

**Fix.** The box asks the ledger, as it does before a 404, and marks the list stale if it has no answer in a second.

**Test.** `TestAListOfBoxesIsStaleWhereTheBoxMayNotKnowThatItsHostNameIsASites` in `internal/frontend/web` now has a box that is cut off and still seems fresh, and fails without the fix. The case passes.

**Cost.** At a name that boxes share, `/-/boxes` takes a round trip to the voters, which callers share, or a second in a cut.
