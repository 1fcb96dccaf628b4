# expiry-ends-a-deletion-at-an-origin: an object that a publisher had deleted came back from the origin

**Found by** an independent tester of the clients and connectors, by reading. It was then shown on real boxes.

**Showed.** In a bucket with an origin and an expiry of 10 s, `rm` made a name 404, and a minute later it was served again, with no purge. A retention rule did the same after a day.

**Cause.** Both forget a deletion once nothing is left behind it. But a name that is forgotten is the origin's again.

**Fix.** While a bucket has an origin, a rule forgets no publisher's deletion, and an expiry none that withholds an origin's object. A name that the publisher wrote still ends with the expiry, as live video needs.

**Test.** `TestARuleDoesNotGiveADeletedNameBackToTheOrigin` and `TestAnExpiryDoesNotEndTheDeletionOfAnOriginsObjectUntilItIsPurged` in `internal/ledger` fail without the fix. The case passes.

**Cost.** Such deletions stay in every catalogue, as they do in a bucket with no rule.

**Attack.** Its tests fail with the fix undone. On real boxes, an independent check deleted an origin's objects once, twice, by releasing the version, and before any fetch. All were
still 404 after ten times the expiry. One that was purged came back, as did one that the publisher had overwritten, which is as described.
