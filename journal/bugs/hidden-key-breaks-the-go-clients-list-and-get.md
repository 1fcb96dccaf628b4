# hidden-key-breaks-the-go-clients-list-and-get: a folder's marker broke `List` or `Get` at a host name

**Found by** an independent tester of the clients.

**Showed.** After one, the other failed for good, with no fault.

**Cause.** The client kept one version for the key `docs/` and for the path, which leads to the index.

**Fix.** A marker is not remembered as a path, and a page is behind only if its box's position is.

**Test.** `TestAFoldersMarkerIsNotTakenForItsIndex` in `client`.

**Cost.** None.
