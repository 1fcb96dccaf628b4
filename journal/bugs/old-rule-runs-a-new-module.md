# old-rule-runs-a-new-module: one release's rule ran the next release's module

**Found by** the random test of sites and origins, `lab/e2e/forward`.

**Showed.** With no fault, a request that came during a deploy was answered by the new version of a service to which only the old rules led its path. So the release was not seen whole.

**Cause.** The path was resolved first. The box then caught up, or forwarded the call to one that had.

**Fix.** A call carries the release whose rule led to it. A box runs no module of a later one, and hands the request back with its body, to be resolved again.

**Test.** `TestOneReleasesRuleRunsNoModuleOfALaterOne` in `internal/service`, and `TestACallThatIsHandedBackIsLedByTheLaterReleasesRule` in `internal/frontend/web`.

**Cost.** Such a call waits until its own box has the release.
