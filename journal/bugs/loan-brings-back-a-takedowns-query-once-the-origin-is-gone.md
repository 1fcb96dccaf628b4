# loan-brings-back-a-takedowns-query-once-the-origin-is-gone: a box that was behind served a deleted key's answer to a query

**Found by** an independent tester.

**Showed.** A client with cookies had 404 for `gone.txt?v=1`, and then the bytes.

**Cause.** The lender looked for a covering name only while there was an origin.

**Fix.** [The reader names them](loan-brings-back-a-takedown-by-a-plus-or-semicolon.md), with an origin or without.

**Test.** `TestALoanCountsOnlyWhileTheNamesThatItsReadRestsOnAreUnchanged` in `internal/read/delivery`, and `TestAFetchedAnswerRestsOnEachNameThatMayCoverIt` in `internal/read/origin`.

**Cost.** The same.
