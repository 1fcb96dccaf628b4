# service-rule-takes-a-reader-back-from-a-file: a service answered for a path that had a file

**Found by** an independent tester of the riders' port.

**Showed.** In 20 of 20 tries a client got the file, and then the service's 404 at another box.

**Cause.** A call forgot the names that its path had passed.

**Fix.** It keeps them. They bound the request, their absence is confirmed, and the answer's cookies note them and the rules.

**Test.** `TestNoKindOfAnswerTakesAClientBackAtABoxThatIsBehind` and `TestAServiceTakesAPathOnlyIfItSurelyHasNoFileOrIsMarkedStale` in `internal/frontend/web`.

**Cost.** A read that a rule with no `!` leads to a service waits for the leader's word, as a fallback does.
