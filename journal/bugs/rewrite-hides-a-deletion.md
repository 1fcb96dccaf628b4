# rewrite-hides-a-deletion: a deleted file and its stand-in had one number, and the clients joined halves of the two

**Found by** an independent tester of the clients and connectors.

**Showed.** A release had a `200` rule, and one of its files was deleted. Neither watch told of it. The JavaScript client got the stand-in, and then the deleted file at a cut-off box.
`tidewater get`, resuming, wrote half of each and exited 0.

**Cause.** All the names of a release have its number. The deletion showed only in the `ETag` and the cookie, and the clients go by numbers.

**Fix.** A fallback that is older than the deletion that it stands in for says so, in `Tidewater-Deletion`, and both clients take it for the 404. Any client whose `Tidewater-Min-Version` is
the fallback's own number gets that 404. The Go client resumes only under the same `ETag`.

**Test.** `TestAFallbacksNumberDoesNotHideThePagesDeletion` in `internal/frontend/web`, `TestAFallbackThatStandsInForADeletionIsTakenForThat` and `TestAReadIsNotResumedFromAnotherFileOfItsRelease` in `client`,
and one in `client/js`, which fail without the fix. The tester's script passes.

**Cost.** A new header. Tidewater's clients get no stand-in for a deleted name until that is published again, or the deletion forgotten. Another client that sees the stand-in first must send the deletion's number, and not the stand-in's.

**Attack.** An independent tester ran the first script again, which passes, and saw the box's test fail without the header. By reading, a site whose `_headers` has its
own `Access-Control-Expose-Headers` hides that header from a script on another origin.
