# drain-returns-before-its-kept-copies-are-handed-on: a drain gave up after 20 s, and reported success

**Found by** an independent tester of the operator's tools.

**Showed.** Two drains ended while a 40 MB clip was still crossing a thin link, and left it on no trusted box.

**Cause.** A count that stood still was taken for a lack of room.

**Fix.** The drained box has the copies made itself, deletes its own on proof, and is refused while it has any.

**Test.** `TestADrainDoesNotEndWhileItsBoxHasTheLastTrustedCopy`, in `internal/custody/keep`.

**Cost.** A drain takes as long as its copies do.
