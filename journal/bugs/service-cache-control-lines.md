# service-cache-control-lines: a service's second Cache-Control line was dropped

**Found by** an independent tester of the clients and connectors, by reading. It was then shown on real boxes.

**Showed.** A service sent `max-age=60` and then `private`. The client got only the first, so a shared cache could keep the
answer.

**Cause.** The box set the header again from its first line.

**Fix.** The lines are joined.

**Test.** `TestEveryLineOfAServicesCacheControlIsSent` in `internal/service`, which fails without the fix.

**Cost.** None.
