# services-own-etag-locks-the-clients-out: a service's `ETag` was taken for a position

**Found by** an independent tester of the clients.

**Showed.** With tags of the form `"SIZE-HASH"`, both clients refused any smaller answer.

**Cause.** They took any tag that began with a number for a box's.

**Fix.** A box's has exactly sixteen hex digits after its number.

**Open.** A service's tag of just that form, such as a length and a 64-bit hash, is still mistaken by both clients. They don't test the network's mark, as boxes do.

**Test.** `TestAServiceThatTakesAFilesPathIsReadWhateverTagsItGives` in `client` passes. `TestKnownIssueAServicesOwnETagIsNotTakenForAVersion` is expected to fail.

**Cost.** None.
