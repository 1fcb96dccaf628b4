# origin-redirect-leads-to-another-file: a redirect lost its `version`

**Found by** an independent tester working from specifications and other systems' public reports.

**Showed.** The reader got the origin's default file.

**Cause.** The box took the parameter out, since it would be taken for its own.

**Fix.** It is marked, and given back to the origin.

**Test.** `TestAnOriginsOwnAnswerIsTheOneThatCounts` in `lab/e2e/buckets`.

**Cost.** None.
