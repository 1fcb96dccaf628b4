# deploy-hides-its-doubt: `deploy` said "connection refused" of a release that was live

**Found by** an independent tester of the clients and connectors.

**Showed.** The box was killed between the commit and its answer. `deploy` gave up at once, and advised checking the URL, as if nothing had been sent.

**Cause.** Go's HTTP client repeats a request that has an `Idempotency-Key`, if a connection that had been used breaks. It reports only the repeat's failure, which was to connect. [The earlier fix](deploy-repeated.md) went by that error.

**Fix.** The command counts how often a request was put on a connection. One that was sent, and whose answer is not the one in hand, is in doubt. It is tried again for 20 s, like any other.

**Test.** `TestAnOfferThatItsBoxDiedOnMayHaveHappened` in `internal/cli`, which fails without the fix. The case passes.

**Cost.** None.

**Attack.** An independent tester ran the case again, and all three deploys said that they may have happened. The test fails without the count, and reading
found nothing more.
