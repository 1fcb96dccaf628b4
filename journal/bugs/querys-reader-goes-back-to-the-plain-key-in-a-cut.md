# querys-reader-goes-back-to-the-plain-key-in-a-cut: a query's reader got the plain key's old bytes

**Found by** an independent tester of the fixes.

**Showed.** In a cut, after a publisher's put.

**Cause.** The key's fetched version stood in at every query.

**Fix.** It stands in only at its own URL.

**Test.** `TestAKeysFetchedVersionStandsInForAPublishersOnlyAtItsOwnURL` in `internal/read/origin`.

**Cost.** Those reads get 503 in the cut.
