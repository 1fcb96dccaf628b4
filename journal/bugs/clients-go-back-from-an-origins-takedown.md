# clients-go-back-from-an-origins-takedown: the clients returned a file after its takedown

**Found by** an independent tester of the clients.

**Showed.** After a 403 with the deletion's version, both clients took the old version from a box that was cut off.

**Cause.** They noted the version of a 404 only.

**Fix.** Any 4xx that has a version is noted.

**Test.** `TestAnOriginsTakedownCountsAsSeen` in `client`, and its twin in `client/js`.

**Cost.** None.
