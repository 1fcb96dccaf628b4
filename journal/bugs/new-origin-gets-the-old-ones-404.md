# new-origin-gets-the-old-ones-404: a corrected origin was not asked

**Found by** an independent tester of the clients and origins.

**Showed.** 404 for as long as the wrong one's `max-age`.

**Cause.** Nothing that was remembered named the origin.

**Fix.** Questions and verdicts do, and another origin's record is overdue.

**Test.** `TestAnOriginsOwnAnswerIsTheOneThatCounts` in `lab/e2e/buckets`.

**Cost.** A new URL has everything fetched once more.
