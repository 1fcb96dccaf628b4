# redirects-that-differ-by-query-lock-the-clients-out: two targets that differ only by their query pass for one name

**Found by** an independent tester.

**Showed.** An origin sent two names to `download?id=1` and `download?id=2`. A client that had read both could not read the first again.

**Cause.** Both clients name a redirect's target without its query, so the earlier version is taken for a step back.

**Open.** No fix has been tried.

**Test.** `TestKnownIssueRedirectsWhoseTargetsDifferOnlyByQueryAreOfTwoNames` in `client` is expected to fail. The JavaScript client has none.
