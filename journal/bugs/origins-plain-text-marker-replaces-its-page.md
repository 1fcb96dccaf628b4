# origins-plain-text-marker-replaces-its-page: an empty marker with no type hid its folder's index

**Found by** an independent check of the fixes.

**Showed.** The origin had a page for every name.

**Cause.** [An earlier fix](origins-304-turns-a-folders-page-into-its-marker.md) knew markers only by type.

**Fix.** An empty answer also yields to an index that is unchanged, or of another length than that page. A refusal never does.

**Test.** `TestAtAnOriginWithAPageForEveryNameOnlyAFoldersMarkerYieldsToItsIndex` in `internal/read/origin`.

**Cost.** A route whose real answer is empty gets the shell, if that differs in length from name to name.
