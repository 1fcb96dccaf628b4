# stale-if-error-counts-from-the-first-fetch: an unchanged file lost its fallback

**Found by** an independent tester of the fixes.

**Showed.** 2 s after a 304, with `stale-if-error=8`, two of three boxes gave 502.

**Cause.** The fix for k23-stale-if-error-has-no-end counted from each box's own last question.

**Fix.** The puller's refusal says when its last confirmation lapsed. A box that can't reach the puller, or stops waiting for it, still goes by its own.

**Test.** `TestAFailureBringsThePullersLastConfirmation` in `internal/read/origin`.

**Cost.** None.
