# origin-304-keeps-the-old-headers: headers that an origin changed never reached readers

**Found by** an independent tester of the clients and connectors.

**Showed.** An origin changed a file's `Cache-Control` and `Content-Security-Policy`, and not its bytes. Readers got the old ones until a purge, unmarked.

**Cause.** A 304's headers set only the time of the next refresh.

**Fix.** If a 304 has a kept header that differs from the version's, the origin is asked again with no condition, and that makes a new version.
A header that a 304 leaves out stays, as RFC 9111 says. So does the `Content-Type`, which RFC 9110 keeps out of a 304, and for which many servers send a default.

**Test.** `TestHeadersThatChangeInA304ReachReaders` in `internal/read/origin` fails without the fix. The case passes.

**Cost.** An origin whose kept headers differ in every answer, as a `max-age` that counts down does, sends its bytes and makes a version at each refresh.

**Attack.** An independent check put eleven kinds of origin behind real boxes. An added header reached readers. A `Content-Type` that changed only in a 304 did not. A nonce in a policy made 12 versions in 24 s, as the cost says.
It found a bug that the fix had caused, `private-304-is-forgotten`: if a 304 said `private` and the second request failed, the object was still served, marked stale. The test fails with the fix undone.
