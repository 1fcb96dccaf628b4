# origins-folder-marker-replaces-its-page: a folder's empty marker hid its index

**Found by** an independent tester of the fixes.

**Showed.** `/docs/` had no bytes, at an origin with a page for every name.

**Cause.** The fix for origin-app-shell-replaces-a-real-answer dropped the index whenever an absent name had a page.

**Fix.** A marker, which is known by its type, always yields to the index.

**Test.** `TestAtAnOriginWithAPageForEveryNameOnlyAFoldersMarkerYieldsToItsIndex` in `internal/read/origin`.

**Cost.** None.
