# site-home-page-loses-its-no-cache: the home page was cached for a year

**Found by** an independent tester who tried public bug reports.

**Showed.** `/*.html` said `no-store`, and `/` got only what `/*` said.

**Cause.** Any header of the path that was asked for replaced the file's.

**Fix.** A file keeps its own, unless a rule that doesn't cover it gives that header to the other path.

**Test.** `TestAFileHasItsOwnHeadersByEveryPath` in `internal/frontend/web`.

**Cost.** None.
