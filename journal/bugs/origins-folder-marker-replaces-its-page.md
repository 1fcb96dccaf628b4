# origins-folder-marker-replaces-its-page: a folder's empty marker hid its index

**Found by** an independent tester of the fixes.

**Showed.** `/docs/` had no bytes, at an origin with a page for every name.

**Cause.** The fix for origin-app-shell-replaces-a-real-answer dropped the index whenever an absent name had a page.

**Fix.** Unless the folder is 404, the index counts if its length or tag differs from that page's.

**Test.** `TestAFoldersMarkerYieldsToARealIndexThoughEveryNameHasAPage` in `internal/read/origin`.

**Cost.** None.
