# floor-stays-in-one-site: after a restart, three copies in one site were taken for a floor

**Found by** an independent tester of the core.

**Showed.** One of two sites was lost, and its copies were made again in the other. The boxes there were restarted. When a new site joined, the versions stayed where they were, and nothing showed them to be short.

**Cause.** At a start, a box looked into a version only if it had not just three names. It did not look at their sites, or their lineages.

**Fix.** It now asks whether the names make a floor.

**Test.** `TestThreeCopiesInOneSiteAreStillShortAfterARestart` and `TestThreeNamesOfTwoLineagesAreStillShortAfterARestart` in `internal/custody/repair`, which fail without the fix.

**Cost.** Three look-ups in the roster for each copy, when it is bound.

**Attack.** An independent tester ran the case again, and all 30 versions were in two sites 10 s after the new one joined. Among ten boxes that were killed in pairs, emptied and restarted, 120 versions came back to three copies in two sites each time. Both tests fail without the fix.
