# origins-marker-replaces-a-chunked-page: a marker hid an index that came in chunks

**Found by** an independent check of the fixes.

**Showed.** The origin had a page for every name.

**Cause.** [An earlier fix](origins-plain-text-marker-replaces-its-page.md) took two unknown lengths for equal.

**Fix.** An index of unknown length counts as real.

**Test.** `TestAtAnOriginWithAPageForEveryNameOnlyAFoldersMarkerYieldsToItsIndex` in `internal/read/origin`.

**Cost.** None.
