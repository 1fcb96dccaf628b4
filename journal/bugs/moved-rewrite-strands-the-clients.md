# moved-rewrite-strands-the-clients: a client that read a path through a rewrite is refused it when the rule points at an older object

**Found by** an independent tester of the fix for [dropped-rewrite-strands-the-clients](dropped-rewrite-strands-the-clients.md), whose sibling it is.

**Showed.** A `200` rule led to version 23 of one name, and then to version 19 of another. A plain `GET` got that. The Go and JavaScript clients got 503 until it was published again. They also refused the 404 of a rule that
led to no file, or that was dropped in a bucket with an origin.

**Cause.** The clients keep one number for a path, and a stand-in's number is that of its own name.

**Open.** No fix was built. The answer would need a second number, that of the rules which chose it, and the clients would have to order by both. To give version 19 under another number would be a wrong answer where this is a refusal.
A new client, or a publish of the target, ends it. Browsers and cookies are not touched.

**Test.** `TestKnownIssueAClientThatSawARewriteIsGivenItsOlderSuccessor` in `internal/frontend/web`, which is expected to fail.

**Cost.** None.
