# takedown-ends-with-its-origin: a file that was taken down was served again, with a query, once its origin had gone

**Found by** the random test of sites and origins, `lab/e2e/forward`.

**Showed.** A publisher deleted `times` at version 148. After the origin was taken away, `/times?stop=2` gave the origin's bytes, as version 155.

**Cause.** A fetch that was under way was recorded after the deletion. With an origin, a publisher's record answers for all of a key's queries. With none, the newer record did.

**Fix.** A publisher's record answers in both cases.

**Test.** `TestWhichRecordAnswersAQueryOnceTheOriginIsGone` in `internal/read/origin`.

**Cost.** None.
