# rendered-shell-replaces-an-origins-403: an origin's 403 became its app's shell

**Found by** an independent tester of the clients and connectors.

**Showed.** The shell named the path, so it differed from an unknown name's.

**Cause.** That of [origins-304-turns-a-folders-page-into-its-marker](origins-304-turns-a-folders-page-into-its-marker.md).

**Fix.** The same.

**Test.** `TestAtAnOriginWithAPageForEveryNameOnlyAFoldersMarkerYieldsToItsIndex` in `internal/read/origin`.

**Cost.** An origin that refuses a folder, has its index, and also has a page for every name now gives 403 there.
