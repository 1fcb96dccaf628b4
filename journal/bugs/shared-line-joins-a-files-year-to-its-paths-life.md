# shared-line-joins-a-files-year-to-its-paths-life: a rewritten path with `max-age=0` was kept for a year

**Found by** an independent tester of the clients and connectors.

**Showed.** It got `public, max-age=31536000, immutable, max-age=0`.

**Cause.** [An earlier fix](clean-urls-own-rule-brings-back-the-year.md) kept the file's whole value if `/*` also named the header.

**Fix.** The file's lines and the path's are each merged in order, and each header comes from one of the two.

**Test.** `TestAFileThatIsReachedByAnotherPathGetsEachLineInItsPlace` in `internal/frontend/web/rules`.

**Cost.** None.
