# services-own-etag-locks-the-clients-out: a service's `ETag` was taken for a position

**Found by** an independent tester of the clients.

**Showed.** With tags of the form `"SIZE-HASH"`, both clients refused any smaller answer.

**Cause.** They took any tag that began with a number for a box's.

**Fix.** A box's has exactly sixteen hex digits after its number. A service's tag of just that form would still be mistaken.

**Test.** `TestAServiceThatTakesAFilesPathIsReadWhateverTagsItGives` in `client`.

**Cost.** None.
