# fourth-copy-outlasts-an-upgrade: a stand-in that was named on an old build never learnt that its copy was disputed

**Found by** reading the fix for [upgrade-splits-lineages](upgrade-splits-lineages.md).

**Showed.** In simulated time. Two holders chose different stand-ins, and one of those applied the names without their lineages. A quarter of an hour after its upgrade the version was still on four boxes.

**Cause.** The other stand-in had the best right by lot, and so waited. The first would hear of lineages only with the record's next change, and there was none.

**Fix.** A disputed box that has nowhere better to go asks the ledger for its senior's name. The record has that already, so nothing changes, but the entry has the leader's lineages. It asks ever less often, down to once an hour.

**Test.** `TestADisputeEndsThoughOneSideWasNamedOnABuildFromBeforeLineages` in `internal/custody/repair`, which fails without the fix. It was not tried with real old builds.

**Cost.** A few more entries for each dispute, and one an hour for as long as a rival won't move.

**Attack.** An independent tester read the change, and found no fault: a dispute that never ends costs a request each time, with a backoff that grows to an hour. The test fails without that request. No upgrade was run.
