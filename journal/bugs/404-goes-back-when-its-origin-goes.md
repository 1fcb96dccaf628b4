# 404-goes-back-when-its-origin-goes: a 404's version fell when its bucket's origin was taken away

**Found by** the random test of sites and origins, `lab/e2e/forward`.

**Showed.** With no fault, one box gave a name's 404 version 98, and then 85.

**Cause.** A 404 has at least the position of the last change to how queries are kept, but only reads of a bucket with an origin applied that.

**Fix.** Reads of a bucket that once had an origin apply it too. With only that, the reader of such a 404 seemed to have had the query's older answer, and was given it next.
So where the key has no answer, [every reader gets the 404](gone-origins-query-hides-a-deployed-page.md).

**Test.** `TestA404IsNoOlderOnceItsOriginIsTakenAway` and `TestWhichRecordAnswersAQueryOnceTheOriginIsGone` in `internal/read/origin`.

**Cost.** A read looks up its bucket's settings twice more.
