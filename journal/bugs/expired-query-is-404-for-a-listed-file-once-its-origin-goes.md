# expired-query-is-404-for-a-listed-file-once-its-origin-goes: a listed file was 404 with a query

**Found by** an independent tester.

**Showed.** A new browser got 200, and then 404.

**Cause.** The deletion that the query's expiry had left outlasted the origin, as a later answer does.

**Fix.** Only an answer that is a file does.

**Test.** `TestAQuerysExpiryDoesNotOutlastItsOrigin` in `internal/ledger/catalog`.

**Cost.** None.
