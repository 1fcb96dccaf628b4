# query-with-no-record-goes-back-once-its-origin-goes: a URL got its key's older version, with nothing to say why

**Found by** reading the code.

**Showed.** A query whose answer was a 404, or had made way, got the key's file. With a bare least version it got 503 for good, and a watch of the file was not held.

**Cause.** Only fallbacks and clean URLs were told of as rerouted.

**Fix.** This answer, and its 503, have `Tidewater-Rerouted` too. A watch is held.

**Test.** `TestAURLThatMovesBetweenAQuerysRecordAndItsKeysNeverGoesBack` in `lab/e2e/buckets`.

**Cost.** The key's bytes may be older than an answer that had made way. They can't be fetched again.
