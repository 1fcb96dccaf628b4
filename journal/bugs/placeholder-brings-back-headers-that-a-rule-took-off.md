# placeholder-brings-back-headers-that-a-rule-took-off: a folder got headers that its rule had taken off

**Found by** an independent tester of the clients and connectors.

**Showed.** It needed a placeholder in the block of `/*`.

**Cause.** Such a block was applied last.

**Fix.** That of [shared-line-joins-a-files-year-to-its-paths-life](shared-line-joins-a-files-year-to-its-paths-life.md).

**Test.** `TestAFileThatIsReachedByAnotherPathGetsEachLineInItsPlace` in `internal/frontend/web/rules`.

**Cost.** None.
