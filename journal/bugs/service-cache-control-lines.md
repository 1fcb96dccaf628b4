# service-cache-control-lines: a service's second Cache-Control line was dropped

**Found by** an independent tester of the clients and connectors, by reading. It was then shown on real boxes.

**Showed.** A service sent `max-age=60` and then `private`. The client got only the first, so a shared cache could keep the
answer.

**Cause.** The box set the header again from its first line.

**Fix.** The lines are joined.

**Test.** `TestEveryLineOfAServicesCacheControlIsSent` in `internal/service`, which fails without the fix.

**Cost.** None.

**Attack.** An independent tester ran a service on a real box with two lines in different case, with an empty line, and with
none, and no directive was lost. Two lines that are both empty give a lone comma in place of `no-cache`.
