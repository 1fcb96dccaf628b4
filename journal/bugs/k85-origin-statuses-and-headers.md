# k85-origin-statuses-and-headers: ordinary answers of an origin became 502

**Found by** an audit with real tools.

**Showed.** 422, 429, 503 and a Latin-1 header gave 502. A query's version could not be released.

**Cause.** None had a rule.

**Fix.** 422 to a query is 400, and 429 and 503 are 503. Latin-1 becomes UTF-8. A release finds a query's version by its key and number.

**Test.** `TestAnOriginsOwnAnswerIsTheOneThatCounts` in `lab/e2e/buckets`.

**Cost.** None.
