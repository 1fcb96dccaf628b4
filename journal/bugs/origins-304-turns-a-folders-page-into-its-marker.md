# origins-304-turns-a-folders-page-into-its-marker: a folder's page became empty at its first refresh

**Found by** an independent tester of the clients and connectors.

**Showed.** The origin had no tags, and answered 304.

**Cause.** [An earlier fix](origins-folder-marker-replaces-its-page.md) guessed from lengths and tags whether an index was the page for unknown names.

**Fix.** The guess is gone. Only the folder's own answer decides.

**Test.** `TestAtAnOriginWithAPageForEveryNameOnlyAFoldersMarkerYieldsToItsIndex` in `internal/read/origin`.

**Cost.** None.
