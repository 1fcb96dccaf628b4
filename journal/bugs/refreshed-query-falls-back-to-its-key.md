# refreshed-query-falls-back-to-its-key: once an origin had gone, a query's reader got the key's older version

**Found by** the random test of sites and origins, `lab/e2e/forward`.

**Showed.** A reader of `/fares?stop=1` got version 174. After the origin was taken away it got the key's, 173.

**Cause.** Only a reader who might have had the query's newest answer kept the query's. One who had missed its last refresh did not.

**Fix.** Whoever has seen anything later than the key's version gets the query's.

**Test.** `TestWhichRecordAnswersAQueryOnceTheOriginIsGone` in `internal/read/origin`.

**Cost.** None.
