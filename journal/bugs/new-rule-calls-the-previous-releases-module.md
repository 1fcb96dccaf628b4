# new-rule-calls-the-previous-releases-module: a new release's rule ran the old release's module

**Found by** an independent tester of the clients and connectors.

**Showed.** With no fault, 20 of 20 calls did, marked stale, while the new one compiled.

**Cause.** Any service's old version may stand in for 2 s.

**Fix.** A release's module has no stand-in for a call that a rule has led to.

**Test.** `TestACallThatAReleasesRuleHasLedToWaitsForThatReleasesModule` in `internal/service`.

**Cost.** Such calls wait for the compiler.
