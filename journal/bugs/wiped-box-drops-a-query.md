# wiped-box-drops-a-query: a box that was catching up gave an origin's answer for no query

**Found by** `lab/promises` with seed 42817, in one read of 171,332, at a wiped box just after a heal.

**Cause.** The frontend kept a read's query only if it knew that the bucket had an origin. This box heard of that during the read.

**Fix.** It always keeps it.

**Test.** `TestAReadKeepsItsQueryThoughTheBoxHasYetToHearOfTheOrigin` in `internal/frontend/web`.

**Siblings,** found by reading every use of a bucket's settings. With an old or empty disk, a box also:

- refused a good token or S3 key with 401 or 403, and judged a revoked one by its old catalogue;
- answered preflights, and gave S3 reads their CORS headers, by old rules;
- refused reads and calls of a bucket that had become public, even after waiting to catch up;
- looked for `?version=N` of a query's answer under the wrong name.

Each door now begins with `api.AwaitSettings`. An HTTP read may wait for longer, so it is judged again afterwards. Expiry and quotas are applied by the ledger,
and pinned ranges, hosts, fallbacks and rules were already read again. The tests are `olddisk_test.go` in both frontends,
`TestABoxThatIsCatchingUpRefusesNoReadByASettingThatHasEnded` and `TestAVersionIsSoughtAmongAQuerysAnswers…`.
