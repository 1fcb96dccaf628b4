# post-goes-back-to-a-removed-rule: a client that was told that a path takes no POST had its next one run by the previous release's service

**Found by** the random test of sites and origins, `lab/e2e/forward`.

**Showed.** A release removed a rule that led to a service. A client with cookies got 405, and then the old service's answer at a box that was behind.

**Cause.** The 405 set no cookie, though it rests on the rules as any other answer does.

**Fix.** A request that the rules lead to no service is given the site's number too.

**Test.** `TestNoKindOfAnswerTakesAClientBackAtABoxThatIsBehind` in `internal/frontend/web`.

**Cost.** None.
