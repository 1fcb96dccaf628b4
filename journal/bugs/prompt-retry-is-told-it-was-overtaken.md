# prompt-retry-is-told-it-was-overtaken: a retry that followed its first try's answer got 503

**Found by** an independent tester.

**Showed.** With no fault, in 18 of 24.

**Cause.** Its box had yet to hear of the step that ended the first try, so it passed for [a try from before that](tries-with-one-key-race.md).

**Fix.** Its box is asked whether its client still waits, as for a write. The step that ends a try's sending names its client, so no other try of that same request runs. [A 409's step](earlier-try-writes-after-its-retrys-409.md) is never passed.

**Test.** `TestARetryRunsThoughItsBoxHadYetToHearOfTheLastTrysEnd` in `internal/service/transact`.

**Cost.** One more receipt in such a step, and a round trip for such a retry. A proxy that [hides its client's leaving](proxy-hides-an-abandoned-write.md) hides it here too.
