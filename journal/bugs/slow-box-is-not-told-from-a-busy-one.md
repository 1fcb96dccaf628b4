# slow-box-is-not-told-from-a-busy-one: near saturation, a slow box may keep its roles

**Found by** an independent reading of the documents.

**Showed.** By the rules of a trial, a peer that always takes 400 ms is never found slow beside others whose peaks are 200 ms. It costs time, and no answer.

**Cause.** A delay counts only if it is well beyond the others' peaks, or boxes that are equally busy would condemn each other.

**Open.** It is a matter of speed, and nothing more was tried. Nor for an overloaded box that is taken for slow, or the odd publish that takes a second longer, which have no test.

**Test.** `TestAPeerThatIsAlwaysSlowIsFoundAmongOthersThatAreSometimesBusy` in `internal/transport/liveness` is expected to fail.
