# fallback-at-a-box-that-is-behind: a box that had been told of a new page gave the fallback for it

**Found by** an independent check of the fixes for [fallback-for-new-name](fallback-for-new-name.md) and [thin-link-worse-than-cut](thin-link-worse-than-cut.md).

**Showed.** In tests, a box that was catching up answered a read of a newly published page with the site's fallback, though a trusted box would have said that the page had changed.

**Cause.** The box asked only about the fallback's own name. That had not changed, so the read did not wait.

**Fix.** A read of a fallback names the path that it stands for, and is spared the wait only if neither has changed.

**Test.** `TestAFallbackIsHeldBackByNewsOfTheNameThatItStandsFor` in `internal/frontend/web`, and `TestABoxThatIsBehindGivesNoFallbackForANameThatItIsToldHasChanged` in
`internal/read/delivery`. Each fails without its half of the fix.

**Cost.** A box that is behind asks one more question for each route. A browser's read of the new page waits for the ledger, and may be refused.

**Attack.** An independent tester read a new page, a changed one, a deleted one and a route at two real boxes that were 7,600 entries behind. Only the
route got the fallback. The deleted page was refused after 9 s.
