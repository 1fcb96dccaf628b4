# post-is-led-by-the-previous-releases-rule: a POST ran the previous release's service

**Found by** an independent tester of services.

**Showed.** In 4 of 4 rounds, with no fault.

**Cause.** Only reads passed through the resolver.

**Fix.** Every method does, but a preflight.

**Test.** `TestNoKindOfAnswerTakesAClientBackAtABoxThatIsBehind` in `internal/frontend/web`.

**Cost.** None.
