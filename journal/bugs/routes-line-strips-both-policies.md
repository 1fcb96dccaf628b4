# routes-line-strips-both-policies: a route that added to its file's policy lost the rest of it

**Found by** an independent check of the fixes.

**Showed.** It had no `script-src`.

**Cause.** [An earlier fix](shared-line-joins-a-files-year-to-its-paths-life.md) let the path's line replace the file's.

**Fix.** It adds to a header that forbids something.

**Test.** `TestAFileThatIsReachedByAnotherPathGetsEachLineInItsPlace` in `internal/frontend/web/rules`.

**Cost.** None.
