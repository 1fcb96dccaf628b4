# origin-redirect-with-a-latin1-byte-is-503: a Latin-1 `Location` gave 503

**Found by** an independent tester working from specifications and other systems' public reports.

**Showed.** At every box, for ever.

**Cause.** The puller's reply was not UTF-8, and could not be decoded.

**Fix.** Such bytes are escaped.

**Test.** `TestAnOriginsOwnAnswerIsTheOneThatCounts` in `lab/e2e/buckets`.

**Cost.** None.
